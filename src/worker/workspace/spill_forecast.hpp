// Tells early that a loop's writes will be far too large for the disk, from how fast they grow.
// Its first iterations may write more than the others, so the rate is checked on a sample of them
// all.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

namespace tarn::workspace {

// It is for one loop. Any thread may call it.
class SpillForecast {
 public:
  struct WritingLoop {
    std::function<double()> progress;  // The share of its iterations that this worker has begun.
    // Of the arrays that it has been seen to write, so it can't write more.
    std::function<double()> array_bytes;
    // For a while, the iterations that start are to be a fair sample of those that are left.
    std::function<void()> begin_sample;
    std::function<bool()> is_sampling;
  };

  SpillForecast(WritingLoop loop, std::size_t workers)
      : loop_(std::move(loop)), workers_(static_cast<double>(workers)) {}

  struct Objection {
    double needed_bytes = 0;
    std::string sizes;  // That say why, in words.
  };
  // Is told each time that the spill file must grow to `size`, of the `room` that it may ever take.
  std::optional<Objection> objection(std::uint64_t size, std::uint64_t room);

  // Whether the loop's arrays are large enough for that.
  bool may_object(std::uint64_t room);

  // From now on it allows everything, and does not call on the loop.
  void end();

 private:
  struct Sample {
    double progress = 0;
    double bytes = 0;
  };

  std::mutex mutex_;
  std::optional<WritingLoop> loop_;
  double workers_;
  bool has_sampled_ = false;
  std::optional<Sample> first_;
};

}  // namespace tarn::workspace
