#include "furlong/subscriber.hpp"

#include <stdexcept>

#include "client/subscriber_core.hpp"

namespace furlong {

Subscriber::Subscriber(const SubscriberOptions& options) : Subscriber(options, nullptr) {}

Subscriber::Subscriber(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
    : core_(std::make_unique<SubscriberCore>(options, std::move(provider))), batch_(&core_->get_batch()) {}

Subscriber::Subscriber(Subscriber&&) noexcept = default;
Subscriber& Subscriber::operator=(Subscriber&&) noexcept = default;
Subscriber::~Subscriber() = default;

detail::PollStep Subscriber::start_poll() noexcept { return core_->start_poll(); }

detail::PollStep Subscriber::advance_poll() noexcept { return core_->advance_poll(); }

detail::PendingWork Subscriber::get_pending_work() const noexcept { return core_->get_pending_work(); }

bool Subscriber::update_pending_work(detail::PendingWork& work, std::size_t delivered_count) const noexcept {
  return core_->update_pending_work(work, delivered_count);
}

void Subscriber::finish_change() noexcept { core_->finish_change(); }

void Subscriber::report_expiry() noexcept { core_->report_expiry(); }

void Subscriber::repeat_changes(std::span<const InstrumentHandle> instruments) noexcept {
  core_->repeat_changes(instruments);
}

bool Subscriber::has_work() const noexcept { return core_->has_work(); }

std::int64_t Subscriber::get_poll_timeout_ns() const noexcept { return core_->get_poll_timeout_ns(); }

void Subscriber::throw_wrong_callback() const {
  throw std::invalid_argument(detail::describe_wrong_callback(batch_->is_conflating));
}

void Subscriber::throw_nested_poll() {
  throw std::logic_error("poll is already running on this subscriber; a callback may only query it");
}

InstrumentHandle Subscriber::subscribe(std::string_view symbol) {
  const InstrumentHandle instrument = core_->get_subscription().add_symbol(symbol);
  core_->apply_subscription();
  return instrument;
}

void Subscriber::subscribe_prefix(std::string_view prefix) { core_->get_subscription().add_prefix(prefix); }

bool Subscriber::has_pending_additions() const noexcept { return core_->get_subscription().has_additions(); }

bool Subscriber::unsubscribe(std::string_view symbol) {
  const bool was_subscribed = core_->get_subscription().remove_symbol(symbol);
  core_->apply_subscription();
  return was_subscribed;
}

bool Subscriber::unsubscribe_prefix(std::string_view prefix) {
  const bool was_subscribed = core_->get_subscription().remove_prefix(prefix);
  core_->apply_subscription();
  return was_subscribed;
}

std::vector<std::string> Subscriber::get_undefined_symbols() const {
  batch_->apply_delivered_updates();
  return core_->get_subscription().get_undefined_symbols();
}

void Subscriber::request_change(InstrumentHandle instrument) { core_->request_change(instrument.index); }

std::size_t Subscriber::get_pending_change_count() const noexcept { return core_->get_pending_change_count(); }

ReaderPosition Subscriber::get_resume_position() const noexcept { return core_->get_resume_position(); }

Status Subscriber::get_status() const noexcept { return core_->get_status(get_position().clock()); }

std::optional<InstrumentHandle> Subscriber::find_instrument(std::string_view symbol) const noexcept {
  const std::optional<Symbol> parsed = Symbol::parse(symbol);
  const std::uint32_t handle = parsed ? core_->get_table().find_symbol(*parsed) : InstrumentTable::kNone;
  return core_->is_subscribed(handle) ? std::optional(InstrumentHandle{handle}) : std::nullopt;
}

std::string_view Subscriber::get_symbol(InstrumentHandle instrument) const noexcept {
  if (instrument.index >= batch_->instrument_count) return {};
  return batch_->instruments[instrument.index].symbol.get_text();
}

std::int64_t Subscriber::get_max_age_ns() const noexcept { return core_->get_max_age_ns(); }

std::string_view Subscriber::get_stale_cause() const noexcept { return get_name(core_->get_stale_cause()); }

std::string Subscriber::describe_staleness() const {
  batch_->apply_delivered_updates();
  return core_->describe_staleness();
}

}  // namespace furlong
