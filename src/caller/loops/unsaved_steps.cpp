#include "caller/loops/unsaved_steps.hpp"

namespace tarn::loops {

Duration UnsavedSteps::stake() const {
  Duration spent{};
  for (const std::shared_ptr<Step>& step : all) spent += step->log.spent();
  return spent;
}

void UnsavedSteps::doom_from(const Step& first, const Status& cause) {
  const bool retry_helps = cause.code == Code::kConflict || cause.code == Code::kExists;
  const Status inherited =
      fault(retry_helps ? Code::kConflict : Code::kInvalid,
            "this step wrote nothing, because it follows one that failed: {}", cause.message);
  for (const std::shared_ptr<Step>& step : all)
    if (step->number >= first.number && step->fate.ok())
      step->fate = step.get() == &first ? cause : inherited;
  first_doomed = std::min(first_doomed, first.number);
  if (first.overlapped) broken = inherited;
}

}  // namespace tarn::loops
