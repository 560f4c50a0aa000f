#include "store/storage/log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

namespace tarn::storage {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr std::uint64_t kSmallCheckpoints = std::uint64_t{1} << 20;

}  // namespace

Log::Log(Scheduler& scheduler, Disk& disk, std::uint64_t segment_bytes,
         std::function<void(GroupId)> checkpoint_wanted)
    : scheduler_(scheduler),
      disk_(disk),
      segment_bytes_(segment_bytes),
      checkpoint_wanted_(std::move(checkpoint_wanted)),
      files_(std::make_shared<LogFiles>(disk, segment_bytes, scheduler.random())) {}

void Log::open(Done<Histories> done) {
  const auto frames = std::make_shared<std::optional<Result<std::vector<LogFrame>>>>();
  scheduler_.offload([files = files_, frames] { *frames = files->load(); },
                     lifetime_.guard([this, frames, done = std::move(done)] {
                       auto& loaded = **frames;
                       loaded.ok() ? done(replay(std::move(*loaded))) : done(loaded.status());
                     }));
}

// A frame is written only once the one before it is durable, so a gap is never a torn write.
Log::Histories Log::replay(std::vector<LogFrame> frames) {
  Histories histories;
  for (LogFrame& frame : frames) {
    if (frame.sequence != next_sequence_) {
      for (auto& [group, history] : histories) history.damaged = true;
    }
    next_sequence_ = frame.sequence + 1;
    for (LogRecord& record : frame.records) {
      GroupHistory& history =
          histories.try_emplace(record.group, GroupHistory{.damaged = true}).first->second;
      if (record.checkpoint) history = {};
      note(record, frame.sequence);
      if (!history.damaged) history.records.push_back(std::move(record.bytes));
    }
  }
  return histories;
}

void Log::append(LogRecord record, Task saved) {
  waiting_.frame.records.push_back(std::move(record));
  waiting_.saved.push_back(std::move(saved));
  if (std::exchange(writing_, true)) return;
  scheduler_.post(lifetime_.guard([this] { begin_write(); }));
}

void Log::note(const LogRecord& record, std::uint64_t sequence) {
  if (record.checkpoint) {
    checkpoints_[record.group] = {sequence, record.bytes.size()};
  } else if (const auto last = checkpoints_.find(record.group); last != checkpoints_.end()) {
    last->second.bytes_since += record.bytes.size();
  }
}

void Log::begin_write() {
  const auto batch = std::make_shared<Batch>(std::exchange(waiting_, {}));
  LogFrame& frame = batch->frame;
  frame.sequence = next_sequence_++;
  for (const LogRecord& record : frame.records) note(record, frame.sequence);
  frame.oldest_needed = frame.sequence;
  for (const auto& [group, checkpoint] : checkpoints_) {
    frame.oldest_needed = std::min(frame.oldest_needed, checkpoint.sequence);
  }
  write(batch);
}

void Log::write(const std::shared_ptr<Batch>& batch) {
  scheduler_.offload([files = files_, batch] { batch->status = files->write(batch->frame); },
                     lifetime_.guard([this, batch] { end_write(batch); }));
}

void Log::end_write(const std::shared_ptr<Batch>& batch) {
  if (batch->status.code != health_.code) {
    batch->status.ok() ? spdlog::info("the log can be written again")
                       : spdlog::error("the log can't be written: {}", batch->status.message);
  }
  health_ = batch->status;
  if (!health_.ok()) {
    return scheduler_.after(kRetryDelay, lifetime_.guard([this, batch] { write(batch); }));
  }
  for (const Task& saved : batch->saved) saved();
  ask_for_checkpoints();
  writing_ = !waiting_.saved.empty();
  if (writing_) begin_write();
}

void Log::ask_for_checkpoints() {
  std::uint64_t needed = 0;
  std::uint64_t next = 0;  // About the most that new checkpoints could take.
  for (const auto& [group, checkpoint] : checkpoints_) {
    needed += checkpoint.bytes;
    next += checkpoint.bytes + checkpoint.bytes_since;
  }
  // The log grows to twice its checkpoints, and then takes new ones before it frees the old.
  disk_.widen_reserve(3 * next);
  // So a lack of room hastens only those that fit.
  const bool fit = needed <= kSmallCheckpoints || next < files_->room_left();
  const std::uint64_t slack = fit ? files_->segment_limit() : segment_bytes_;
  if (files_->bytes_in_use() <= 2 * (needed + slack)) return;
  for (const auto& [group, checkpoint] : checkpoints_) {
    const auto renews = [group = group](const LogRecord& record) {
      return record.checkpoint && record.group == group;
    };
    if (checkpoint.sequence <= files_->end_of_oldest_segment() &&
        std::ranges::none_of(waiting_.frame.records, renews)) {
      checkpoint_wanted_(group);
    }
  }
}

}  // namespace tarn::storage
