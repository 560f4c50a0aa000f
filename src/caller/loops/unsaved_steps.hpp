// A chain's steps that have begun and not ended, oldest first. If one isn't saved, no later one is.
#pragma once

#include <deque>
#include <memory>

#include "caller/loops/step.hpp"

namespace tarn::loops {

struct UnsavedSteps {
  std::deque<std::shared_ptr<Step>> all;
  Status broken;  // Why an overlapped step was not saved.
  std::uint32_t first_doomed = UINT32_MAX;

  // How long the operations took that would have to be replayed if the workspace were lost.
  Duration stake() const;
  void doom_from(const Step& first, const Status& cause);
};

}  // namespace tarn::loops
