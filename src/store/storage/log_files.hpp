// The segment files that hold the log's frames. Every call blocks, and only one may run at a time.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "store/storage/disk.hpp"
#include "store/storage/log_frame.hpp"

namespace tarn::storage {

class LogFiles {
 public:
  // `seed` names new files.
  LogFiles(Disk& disk, std::uint64_t segment_bytes, std::uint64_t seed)
      : disk_(disk), segment_bytes_(segment_bytes), next_name_(seed) {}

  // The intact frames that are still needed, in order and durable. Damage leaves gaps. kInvalid
  // if the files are of two times: see log_list.hpp.
  Result<std::vector<LogFrame>> load();

  // Writes and syncs the next frame, and reuses or removes the segments that it makes needless.
  // After a fault, the same frame may be tried again.
  Status write(const LogFrame& frame);

  std::uint64_t bytes_in_use() const;
  // Segments are small while the disk is nearly full, so that they can be reused sooner.
  std::uint64_t segment_limit() const;
  // While segments are small: what the disk would still take from the log.
  std::uint64_t room_left() const { return room_left_; }
  // The last frame of the oldest segment, or 0 if that is the only one.
  std::uint64_t end_of_oldest_segment() const;

 private:
  struct Segment {
    std::string name;
    std::shared_ptr<File> file;
    std::uint64_t size = 0;  // These bytes have been written, so overwriting them is quick.
    std::uint64_t used = 0;
    std::uint64_t last_sequence = 0;
  };

  Result<Segment> read_segment(const std::string& name, std::map<std::uint64_t, LogFrame>& frames);
  Status check_list(const std::map<std::uint64_t, LogFrame>& frames);
  Status update_list();
  Status make_room(std::uint64_t size);
  void release(std::uint64_t oldest_needed);

  Disk& disk_;
  std::uint64_t segment_bytes_;
  std::uint64_t next_name_;
  bool is_cramped_ = false;
  std::uint64_t room_left_ = 0;
  std::deque<Segment> segments_;  // Oldest first.
  std::vector<Segment> spares_;
  std::set<std::string> listed_;  // Since the start.
};

}  // namespace tarn::storage
