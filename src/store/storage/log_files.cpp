#include "store/storage/log_files.hpp"

#include <algorithm>

#include "store/storage/log_list.hpp"

namespace tarn::storage {
namespace {

constexpr const char* kPrefix = "log.";
constexpr std::size_t kMostSpares = 1;

// A file grows by writing zeros ahead, so that few syncs have to save a new size. The step starts
// small, to keep an idle node's log small, and is limited so that no one commit waits long.
constexpr std::uint64_t kLeastGrowth = std::uint64_t{60} << 10;
constexpr std::uint64_t kMostGrowth = std::uint64_t{1} << 20;

constexpr std::uint64_t kCrampedBelow = std::uint64_t{16} << 20;
constexpr std::uint64_t kCrampedSegment = std::uint64_t{256} << 10;

}  // namespace

Result<std::vector<LogFrame>> LogFiles::load() {
  const auto names = disk_.list(kPrefix);
  if (!names.ok()) return names.status();
  std::map<std::uint64_t, LogFrame> frames;
  for (const std::string& name : *names) {
    auto segment = read_segment(name, frames);
    if (!segment.ok()) return segment.status();
    segments_.push_back(std::move(*segment));
  }
  std::ranges::stable_sort(segments_, {}, &Segment::last_sequence);

  if (Status listed = check_list(frames); !listed.ok()) return listed;

  std::vector<LogFrame> needed;
  if (frames.empty()) {
    release(1);
    return needed;
  }
  // A killed process may have left its last frame in the page cache alone.
  if (Status status = segments_.back().file->sync(); !status.ok()) return status;
  const auto& [last_sequence, last] = *frames.rbegin();
  const std::uint64_t oldest_needed = std::min(last.oldest_needed, last_sequence);
  release(oldest_needed);
  for (auto& [sequence, frame] : frames) {
    if (sequence >= oldest_needed) needed.push_back(std::move(frame));
  }
  return needed;
}

Status LogFiles::check_list(const std::map<std::uint64_t, LogFrame>& frames) {
  const auto listed = read_log_list(disk_);
  if (!listed || frames.empty()) return {};
  for (const Segment& segment : segments_) {
    if (listed->contains(segment.name) ||
        segment.last_sequence < std::max<std::uint64_t>(frames.rbegin()->second.oldest_needed, 1))
      continue;
    return mixed_folder(disk_.path(), segment.name);
  }
  return {};
}

// A segment is listed before it gets a frame.
Status LogFiles::update_list() {
  if (listed_.contains(segments_.back().name)) return {};
  std::set<std::string> names;
  for (const Segment& segment : segments_) names.insert(segment.name);
  for (const Segment& spare : spares_) names.insert(spare.name);
  Status status = write_log_list(disk_, names);
  if (status.ok()) listed_ = std::move(names);
  return status;
}

Result<LogFiles::Segment> LogFiles::read_segment(const std::string& name,
                                                 std::map<std::uint64_t, LogFrame>& frames) {
  auto file = disk_.open(name, {.direct = true, .traffic = Traffic::kUrgent});
  if (!file.ok()) return file.status();
  const auto size = (*file)->size();
  if (!size.ok()) return size.status();
  Segment segment{name, std::move(*file), *size / kPageSize * kPageSize};
  if (segment.size == 0) return segment;

  const MutableBuffer contents(segment.size, kPageSize);
  if (Status status = segment.file->read(0, contents.bytes()); !status.ok()) return status;
  auto found = find_frames(contents.freeze(), name);
  if (!found.ok()) return found.status();
  for (auto& [frame, end] : *found) {
    if (frame.sequence > segment.last_sequence) {
      segment.last_sequence = frame.sequence;
      segment.used = end;
    }
    frames.emplace(frame.sequence, std::move(frame));
  }
  return segment;
}

Status LogFiles::write(const LogFrame& frame) {
  const Payload body = wire::encode(frame);
  const std::uint64_t size = frame_size(body);
  if (Status status = make_room(size); !status.ok()) return status;
  if (Status status = update_list(); !status.ok()) return status;
  Segment& segment = segments_.back();

  const std::uint64_t end = segment.used + size;
  std::uint64_t written_end = end;
  if (end > segment.size) {
    const std::uint64_t grown = segment.size + std::clamp(segment.size, kLeastGrowth, kMostGrowth);
    written_end = std::max(end, std::min(grown, round_up_to_page(segment_limit())));
  }
  const Buffer bytes = seal_frame(body, segment.name, written_end - segment.used);
  Status status = segment.file->write(segment.used, bytes.bytes());
  if (status.code == Code::kNoSpace && written_end > end) {
    written_end = end;
    status = segment.file->write(segment.used, bytes.bytes().first(size));
  }
  if (status.ok()) status = segment.file->sync();
  if (!status.ok()) return status;

  if (written_end > segment.size || is_cramped_) {
    const auto free = disk_.free_bytes();
    is_cramped_ = free.ok() && *free < kCrampedBelow;
    room_left_ = is_cramped_ ? *free + disk_.reserve_bytes() : 0;
  }
  segment.size = std::max(segment.size, written_end);
  segment.used = end;
  segment.last_sequence = frame.sequence;
  release(frame.oldest_needed);
  return {};
}

Status LogFiles::make_room(std::uint64_t size) {
  if (!segments_.empty()) {
    const std::uint64_t used = segments_.back().used;
    if (used == 0 || used + size <= segment_limit()) return {};
  }
  if (!spares_.empty()) {
    segments_.push_back(std::move(spares_.back()));
    spares_.pop_back();
    return {};
  }
  std::string name = fmt::format("{}{:016x}", kPrefix, next_name_);
  auto file = disk_.open(name, {.create = true, .direct = true, .traffic = Traffic::kUrgent});
  // A disk that is out of inodes still has room in the last segment.
  if (file.code() == Code::kNoSpace && !segments_.empty()) return {};
  if (!file.ok()) return file.status();
  ++next_name_;
  segments_.push_back({std::move(name), std::move(*file)});
  return {};
}

void LogFiles::release(std::uint64_t oldest_needed) {
  while (!segments_.empty() && segments_.front().last_sequence < oldest_needed) {
    Segment& segment = segments_.front();
    if (spares_.size() < kMostSpares && segment.size <= 2 * segment_bytes_) {
      spares_.push_back({std::move(segment.name), std::move(segment.file), segment.size});
    } else if (!disk_.remove(segment.name).ok()) {
      return;  // It does no harm, and the next frame tries again.
    }
    segments_.pop_front();
  }
}

std::uint64_t LogFiles::bytes_in_use() const {
  std::uint64_t bytes = 0;
  for (const Segment& segment : segments_) bytes += segment.used;
  return bytes;
}

std::uint64_t LogFiles::segment_limit() const {
  return is_cramped_ ? std::min(segment_bytes_, kCrampedSegment) : segment_bytes_;
}

std::uint64_t LogFiles::end_of_oldest_segment() const {
  return segments_.size() > 1 ? segments_.front().last_sequence : 0;
}

}  // namespace tarn::storage
