#include "furlong/subscriber.hpp"

#include <stdexcept>

#include "client/partitioned_subscriber.hpp"

namespace furlong {
namespace {

// Calls visit_core for the only core, or for that of each subscribed partition.
template <typename VisitCore>
void visit_cores(SubscriberCore* core, const PartitionedSubscriber* partitions, VisitCore visit_core) {
  if (core != nullptr) return visit_core(*core);
  for (SubscriberCore* const partition_core : partitions->get_cores()) visit_core(*partition_core);
}

}  // namespace

Subscriber::Subscriber(const SubscriberOptions& options) : Subscriber(options, nullptr) {}

Subscriber::Subscriber(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
    : partition_provider_(
          provider ? nullptr
                   : make_host_partition_provider(resolve_segment_directory(options.directory), options.stream)),
      core_(std::make_unique<SubscriberCore>(options, std::move(provider))),
      batch_(&core_->get_batch()) {
  attach_segments();
}

Subscriber::Subscriber(std::unique_ptr<PartitionProvider> provider, const SubscriberOptions& options)
    : partition_provider_(std::move(provider)),
      core_(std::make_unique<SubscriberCore>(options, partition_provider_->open_partition({}, 0))),
      batch_(&core_->get_batch()) {
  attach_segments();
}

Subscriber::Subscriber(Subscriber&&) noexcept = default;
Subscriber& Subscriber::operator=(Subscriber&&) noexcept = default;
Subscriber::~Subscriber() = default;

void Subscriber::attach_segments() {
  if (partition_provider_) adopt_partition_rule();
  visit_cores(core_.get(), partitions_.get(), [](SubscriberCore& core) { core.attach_segment(); });
}

// Every subscriber starts with one core, since the host may not know the stream yet.
void Subscriber::adopt_partition_rule() {
  std::optional<PartitionRule> rule = partition_provider_->find_new_rule(batch_->clock());
  if (!rule || *rule == (core_ ? PartitionRule() : partitions_->get_rule())) return;
  if (core_ && core_->get_options().recording && core_->has_pending_history()) {
    const std::string& stream = core_->get_options().stream;
    throw std::runtime_error("a recording has one partition, but stream=" + stream +
                             " has several; open a subscriber and a recording for each, as in " + stream + "+0");
  }
  const bool is_polling = batch_->is_polling;
  partitions_ = std::make_unique<PartitionedSubscriber>(
      core_ ? make_subscriber_image(*core_) : partitions_->make_image(), std::move(*rule), *partition_provider_);
  core_.reset();
  partition_index_ = &partitions_->get_index();
  batch_ = &partitions_->get_batch();
  batch_->is_polling = is_polling;
}

detail::PollStep Subscriber::start_poll() noexcept {
  if (core_ && batch_->status == Status::kLive) [[likely]]
    return core_->start_poll();
  return start_partitioned_poll();
}

[[gnu::noinline]] detail::PollStep Subscriber::start_partitioned_poll() noexcept {
  const bool can_rule_change =
      core_ ? partition_provider_ && !core_->get_segment().get_view() && !core_->is_poll_interrupted()
            : partitions_->can_rule_change();
  try {
    if (can_rule_change) adopt_partition_rule();
  } catch (const std::runtime_error& error) {
    if (core_) core_->get_segment().record_error(error);  // A partition's core finds the same error by itself.
  }
  return core_ ? core_->start_poll() : select_batch(partitions_->start_poll(reports_next_partition_));
}

detail::PollStep Subscriber::advance_poll() noexcept {
  if (core_) [[likely]]
    return core_->advance_poll();
  return select_batch(partitions_->advance_poll());
}

inline detail::PollStep Subscriber::select_batch(detail::PollStep step) noexcept {
  batch_ = &partitions_->get_batch();
  return step;
}

detail::PendingWork Subscriber::get_pending_work() const noexcept {
  if (core_) return core_->get_pending_work();
  partitions_->begin_pending_work();
  return {};
}

bool Subscriber::update_pending_work(detail::PendingWork& work, std::size_t delivered_count) const noexcept {
  return core_ ? core_->update_pending_work(work, delivered_count) : partitions_->update_pending_work();
}

bool Subscriber::skip_partition_turn() noexcept { return partitions_->skip_turn(); }

void Subscriber::finish_change() noexcept { core_ ? core_->finish_change() : partitions_->finish_change(); }

void Subscriber::report_expiry(std::uint64_t partitions) noexcept {
  visit_cores(core_.get(), partitions_.get(), [&](SubscriberCore& core) {
    if (has_partition(partitions, core.get_batch().partition)) core.report_expiry();
  });
}

void Subscriber::repeat_changes(std::span<const InstrumentHandle> instruments) noexcept {
  for (const InstrumentHandle instrument : instruments) {
    const std::uint32_t handle = locate_instrument(instrument).second;
    if (SubscriberCore* const core = find_core(get_partition(instrument))) core->repeat_change({handle});
  }
}

SubscriberCore* Subscriber::find_core(std::uint32_t partition) const noexcept {
  if (!core_) return partitions_->find_core(partition);
  return partition == batch_->partition ? core_.get() : nullptr;
}

bool Subscriber::has_work() const noexcept {
  if (is_status_due_) return true;
  if (core_) return core_->has_work();
  return partitions_->has_own_work() || std::ranges::any_of(partitions_->get_cores(), &SubscriberCore::has_work);
}

std::int64_t Subscriber::get_poll_timeout_ns() const noexcept {
  if (is_status_due_) return 0;
  if (core_) return core_->get_poll_timeout_ns();
  if (partitions_->has_own_work()) return 0;
  const std::span<SubscriberCore* const> cores = partitions_->get_cores();
  if (cores.empty()) return SegmentAttachment::kCheckIntervalNs;
  return std::ranges::min(cores, {}, &SubscriberCore::get_poll_timeout_ns)->get_poll_timeout_ns();
}

std::int64_t Subscriber::get_earliest_wake_ns() const noexcept {
  std::int64_t time_ns = INT64_MAX;
  visit_cores(core_.get(), partitions_.get(),
              [&](const SubscriberCore& core) { time_ns = std::min(time_ns, core.get_earliest_wake_ns()); });
  return time_ns;
}

void Subscriber::throw_wrong_callback() const {
  throw std::invalid_argument(detail::describe_wrong_callback(batch_->is_conflating));
}

void Subscriber::throw_nested_poll() {
  throw std::logic_error("poll is already running on this subscriber; a callback may only query it");
}

InstrumentHandle Subscriber::subscribe(std::string_view symbol) {
  if (!core_) return partitions_->subscribe(symbol);
  const InstrumentHandle instrument = core_->get_subscription().add_symbol(symbol);
  core_->apply_subscription();
  return instrument;
}

void Subscriber::subscribe_prefix(std::string_view prefix) {
  core_ ? core_->get_subscription().add_prefix(prefix) : partitions_->subscribe_prefix(prefix);
}

bool Subscriber::has_pending_additions() const noexcept {
  return core_ ? core_->has_pending_additions() : partitions_->has_pending_additions();
}

bool Subscriber::unsubscribe(std::string_view symbol) {
  if (!core_) return partitions_->unsubscribe(symbol);
  const bool was_subscribed = core_->get_subscription().remove_symbol(symbol);
  core_->apply_subscription();
  return was_subscribed;
}

bool Subscriber::unsubscribe_prefix(std::string_view prefix) {
  if (!core_) return partitions_->unsubscribe_prefix(prefix);
  const bool was_subscribed = core_->get_subscription().remove_prefix(prefix);
  core_->apply_subscription();
  return was_subscribed;
}

std::vector<std::string> Subscriber::get_undefined_symbols() const {
  if (!core_) return partitions_->get_undefined_symbols();
  batch_->apply_delivered_updates();
  return core_->get_subscription().get_undefined_symbols();
}

void Subscriber::request_change(InstrumentHandle instrument) {
  if (SubscriberCore* const core = find_core(get_partition(instrument)))
    core->request_change(locate_instrument(instrument).second);
}

std::size_t Subscriber::get_pending_change_count() const noexcept {
  std::size_t change_count = 0;
  visit_cores(core_.get(), partitions_.get(),
              [&](const SubscriberCore& core) { change_count += core.get_pending_change_count(); });
  return change_count;
}

std::uint32_t Subscriber::get_partition_count() const noexcept {
  if (!core_) return partitions_->get_rule().get_count();
  const std::optional<SegmentView>& view = core_->get_segment().get_view();
  return std::max(view ? view->get_geometry().partition_count : 1, batch_->partition + 1);
}

std::uint32_t Subscriber::get_partition(InstrumentHandle instrument) const noexcept {
  if (core_) return batch_->partition;
  return instrument.index < get_instrument_count() ? partition_index_->locations[instrument.index].partition : 0;
}

PartitionState Subscriber::get_partition_state(std::uint32_t partition) const noexcept {
  SubscriberCore* const core = find_core(partition);
  if (core == nullptr) return {};
  const std::int64_t now_ns = get_position().clock();
  const detail::PollBatch& batch = core->get_batch();
  return {true, core->get_status(now_ns), batch.epoch, batch.sequence, batch.fresh_until_ns};
}

ReaderPosition Subscriber::get_resume_position() const noexcept {
  SubscriberCore* const core = find_core(batch_->partition);
  return core != nullptr ? core->get_resume_position() : ReaderPosition{};
}

std::vector<ReaderPosition> Subscriber::get_resume_positions() const {
  // Until the host knows the stream, the positions of its partitions stay as they were given.
  if (core_ && batch_->epoch == Epoch{} && !core_->get_options().start_after_partitions.empty())
    return core_->get_options().start_after_partitions;
  if (core_) return {core_->get_resume_position()};
  return partitions_->get_resume_positions();
}

Status Subscriber::get_status() const noexcept {
  const std::int64_t now_ns = get_position().clock();
  return core_ ? core_->get_status(now_ns) : partitions_->get_status(now_ns);
}

std::int64_t Subscriber::get_combined_deadline_ns() const noexcept {
  batch_->advance_position();
  return partitions_->get_fresh_until_ns();
}

std::optional<InstrumentHandle> Subscriber::find_instrument(std::string_view symbol) const noexcept {
  const std::optional<Symbol> parsed = Symbol::parse(symbol);
  if (!parsed) return std::nullopt;
  if (!core_) return partitions_->find_instrument(*parsed);
  const std::uint32_t handle = core_->get_table().find_symbol(*parsed);
  return core_->is_subscribed(handle) ? std::optional(InstrumentHandle{handle}) : std::nullopt;
}

std::string_view Subscriber::get_symbol(InstrumentHandle instrument) const noexcept {
  if (instrument.index >= get_instrument_count()) return {};
  return (core_ ? batch_->instruments[instrument.index].symbol : partitions_->get_symbol(instrument)).get_text();
}

std::int64_t Subscriber::get_max_age_ns() const noexcept {
  std::int64_t max_age_ns = batch_->max_age_ns;
  visit_cores(core_.get(), partitions_.get(),
              [&](const SubscriberCore& core) { max_age_ns = std::max(max_age_ns, core.get_max_age_ns()); });
  return max_age_ns;
}

std::string_view Subscriber::get_stale_cause() const noexcept {
  return get_name(core_ ? core_->get_stale_cause() : partitions_->get_stale_cause());
}

std::string Subscriber::describe_staleness() const {
  batch_->apply_delivered_updates();
  return core_ ? core_->describe_staleness() : partitions_->describe_staleness();
}

}  // namespace furlong
