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
      if (record.checkpoint) {
        history = {};
        checkpoints_[record.group] = {frame.sequence, record.bytes.size()};
      }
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

void Log::begin_write() {
  const auto batch = std::make_shared<Batch>(std::exchange(waiting_, {}));
  LogFrame& frame = batch->frame;
  frame.sequence = next_sequence_++;
  for (const LogRecord& record : frame.records) {
    if (record.checkpoint) checkpoints_[record.group] = {frame.sequence, record.bytes.size()};
  }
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
  for (const auto& [group, checkpoint] : checkpoints_) needed += checkpoint.bytes;
  // Checkpoints take room before they free any, so only small ones are hastened by a lack of it.
  const std::uint64_t slack =
      needed <= kSmallCheckpoints ? files_->segment_limit() : segment_bytes_;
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
