// Whether a virtual machine's host withholds most of the processor time that it asks for.
//
// Cores to spare don't make up for that, as each thread is then slow, and wakes late. It shows
// even while the machine is nearly idle, and so is known before a loop begins.
#pragma once

#include <cmath>

namespace tarn::placement {

class Starvation {
 public:
  // In seconds of the mean core, since the last call. What was asked for includes what was stolen.
  // The past fades with the demand, so an idle machine is judged over minutes and a busy one soon.
  void note(double asked, double stolen) {
    const double kept = std::exp(-asked / kMemorySeconds);
    asked_ = asked_ * kept + asked;
    stolen_ = stolen_ * kept + stolen;
  }
  bool is_starved() const { return asked_ > kLeastTellingSeconds && 2 * stolen_ > asked_; }

 private:
  static constexpr double kMemorySeconds = 2;
  static constexpr double kLeastTellingSeconds = 0.075;  // The kernel counts in hundredths.

  double asked_ = 0;
  double stolen_ = 0;
};

}  // namespace tarn::placement
