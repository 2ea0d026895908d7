# A field at the end of each message.
/^struct \(DataHeader\|ChunkHeader\|FragmentHeader\|\(Probe\|Status\|Request\|Membership\)Message\) {/,/^};/ {
  s/^};/  std::uint64_t added_field = 7;\n};/
  s/\.body_size = 32/.body_size = 40/
  s/static auto tie_fields(/static auto tie_fields(auto\& message) noexcept {\n    return std::tuple_cat(tie_earlier_fields(message), std::tie(message.added_field));\n  }\n  static auto tie_earlier_fields(/
}
/static_assert(\(sizeof(\(StatusMessage\|FragmentHeader\|MembershipMessage\))\|kFixedSize<[A-Za-z]*>\) ==/d
