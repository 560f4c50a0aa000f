// The stored form of the log. A frame is one group commit: it starts on a page and fills whole
// pages, so a torn write can't harm the frames before it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/status.hpp"

namespace tarn::storage {

struct LogRecord {
  GroupId group{};
  bool checkpoint = false;  // Makes the group's earlier records obsolete.
  Buffer bytes;
  TARN_FIELDS(group, checkpoint, bytes)
};

struct LogFrame {
  std::uint64_t sequence = 0;       // From 1, with no gaps.
  std::uint64_t oldest_needed = 0;  // The frame that holds the oldest current checkpoint.
  std::vector<LogRecord> records;
  TARN_FIELDS(sequence, oldest_needed, records)
};

struct FoundFrame {
  LogFrame frame;
  std::uint64_t end = 0;  // The offset just past it.
};

// How many bytes a frame with this body takes, in whole pages.
std::uint64_t frame_size(const Payload& body);

// Page-aligned bytes: a frame with the wire form of a LogFrame as its body, then zeros up to
// `size`. It is valid only in the file named, whose name is random, so no record can pass for a
// frame.
Buffer seal_frame(const Payload& body, const std::string& file_name, std::uint64_t size);

// Every intact frame in a file, old ones too. kDenied if one has an unknown version.
Result<std::vector<FoundFrame>> find_frames(const Buffer& contents, const std::string& file_name);

}  // namespace tarn::storage
