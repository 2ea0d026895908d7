#include "node/writer_host.hpp"

namespace furlong {

WriterHost::WriterHost(const ClusterConfig& config, const HostConfig& host, Role role, StreamPlacement* placement)
    : config_(config),
      segment_file_(SegmentFile::open_for_writer({.directory = host.directory,
                                                  .stream = config.stream,
                                                  .ring_slots = host.ring_slots,
                                                  .max_instruments = config.max_instruments,
                                                  .max_age_ns = config.max_age_ns,
                                                  .group = config.segment_group,
                                                  .user_kind_count = config.user_kind_count})),
      statistics_file_(host.directory, config.stream, role, host.name),
      transport_(config, host, Port::kWriter, statistics_file_.get_counters(), placement),
      writer_(segment_file_.get_bytes()),
      context_(make_host_context(config_, host, transport_.get_transport(), statistics_file_.get_counters())) {
  if (role == Role::kPublisher) transport_.get_sockets().start_membership_thread();
}

}  // namespace furlong
