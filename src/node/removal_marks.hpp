#pragma once

#include <string>
#include <vector>

// An empty file beside the segment of a stream that a reload has removed, so that a restarted daemon still deletes that
// segment after its last reader. Without the mark, it could be the segment of another cluster's stopped daemon.
// A failure only leaves a segment behind, so none is reported.
namespace furlong {

void mark_removed_stream(const std::string& directory, const std::string& stream);
// Returns whether it had the mark.
bool unmark_removed_stream(const std::string& directory, const std::string& stream);
// Those that this user has marked.
[[nodiscard]] std::vector<std::string> list_removed_streams(const std::string& directory);

}  // namespace furlong
