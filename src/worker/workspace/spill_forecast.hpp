// Tells early that a loop's writes will be far too large for the disk, from how fast they grow.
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
  // `progress` gives the share of its iterations that this worker, one of `workers`, has begun.
  // The loop's arrays take `array_bytes` in all, so it can't write more.
  SpillForecast(std::function<double()> progress, std::size_t workers, double array_bytes)
      : progress_(std::move(progress)),
        workers_(static_cast<double>(workers)),
        array_bytes_(array_bytes) {}

  // Is told each time that the spill file must grow to `size`, of the `room` that it may ever take.
  // If it should not, this gives the sizes that say why.
  std::optional<std::string> objection(std::uint64_t size, std::uint64_t room);

  // From now on it allows everything, and does not call `progress`.
  void end();

 private:
  struct Sample {
    double progress = 0;
    double bytes = 0;
  };

  std::mutex mutex_;
  std::function<double()> progress_;
  double workers_;
  double array_bytes_;
  std::optional<Sample> first_;
};

}  // namespace tarn::workspace
