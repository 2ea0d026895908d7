#include "node/writer_host.hpp"

#include "config/key_access.hpp"
#include "node/partition_demand.hpp"
#include "os/page_population.hpp"
#include "protocol/sites/host_view.hpp"

namespace furlong {

WriterHost::WriterHost(const ClusterConfig& config, const HostConfig& host, Role role, StreamPlacement* placement)
    : config_(make_view(config, host, get_writer_view(config, host))),
      segment_file_(SegmentFile::open_for_writer({.directory = host.directory,
                                                  .stream = config.stream,
                                                  .ring_slots = host.ring_slots,
                                                  .max_instruments = config.max_instruments,
                                                  .max_age_ns = config_.max_age_ns,
                                                  .group = config.segment_group,
                                                  .user_kind_count = config.user_kind_count,
                                                  .book_depth = config.book_depth,
                                                  .partition_index = config.partition_index,
                                                  .partition_count = config.partition_rule.get_count(),
                                                  .partition_rule_hash = config.partition_rule.get_hash()})),
      statistics_file_(host.directory, config.stream, role, host.name),
      transport_(config_, host, Port::kWriter, statistics_file_.get_counters(), placement),
      writer_(segment_file_.get_bytes()),
      context_(make_host_context(config_, host, transport_.get_transport(), statistics_file_.get_counters())),
      reloader_(config, context_.get_host(), context_.counters),
      member_client_(context_, [this](std::vector<Member> members) { reloader_.set_members(std::move(members)); }) {
  require_private_keys(config);
  if (config.is_partition()) static_cast<void>(open_partition_file(config, host));
  // A setting above the default is expected to be used. While an install waits for its page faults, the receiver holds
  // every live update, in memory that is new too (journal/new-host.md).
  if (config.max_instruments > ClusterConfig().max_instruments && !is_page_population_disabled)
    table_population_ = start_page_population(writer_.get_private_table_memory());
  if (role == Role::kPublisher) transport_.get_sockets().start_membership_thread();
}

}  // namespace furlong
