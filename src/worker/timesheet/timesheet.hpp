// Adds up where a worker's time goes during one launch or save, for the run's history.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "history/part.hpp"
#include "worker/timesheet/sampler.hpp"

namespace tarn::worker {

struct Host;
class Launch;

// It lives on the loop's thread.
class Timesheet : public std::enable_shared_from_this<Timesheet> {
 public:
  explicit Timesheet(Host& host);

  // For whenever the launch may have become idle. The first call begins its sampling.
  void review(Launch& launch);
  void note_call(std::size_t bytes_sent, std::size_t bytes_fetched) {
    bytes_sent_ += bytes_sent;
    bytes_fetched_ += bytes_fetched;
  }
  history::Part part_in(Launch& launch) const;

  // A save's tasks time themselves. Any thread may have one of these while it encodes.
  class Encoding {
   public:
    explicit Encoding(Timesheet& sheet) : sheet_(sheet) { count(-1); }
    Encoding(const Encoding&) = delete;
    ~Encoding() { count(1); }

   private:
    void count(int sign) const;

    Timesheet& sheet_;
  };
  void begin_save();
  history::Part part_in_save(std::size_t bytes);
  // A pass in lots begins as a save does. This is its part so far.
  history::Part part_in_lots(std::uint64_t iterations) const;
  void end_lots() { is_save_ = false; }

  // From the sampler. Returns whether the worker has work.
  bool take(const Sample& sample);
  // As at the last sample. It then asks for the next one when the worker is let go.
  bool is_held() const { return is_held_; }

 private:
  history::Part common_part(Time done, const Sample& sum) const;

  Host& host_;
  const Time began_;
  double stopped_before_ = 0;
  std::weak_ptr<Launch> launch_;
  bool is_watched_ = false;
  bool is_save_ = false;
  bool is_held_ = false;
  Sample sum_;
  Sample since_rest_;  // It counts only if more work comes.
  std::optional<Time> done_;
  std::uint64_t done_mark_ = 0;
  absl::flat_hash_map<NodeId, double> awaited_;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t bytes_fetched_ = 0;
  std::atomic<std::int64_t> task_ns_ = 0;
  std::atomic<std::int64_t> task_cpu_ns_ = 0;
  std::atomic<std::int64_t> task_waits_ns_ = 0;
};

}  // namespace tarn::worker
