#include "worker/process_effects.hpp"

namespace tarn::worker {

void ProcessEffects::add(ProcessEffects other) {
  if (!other.statics.empty()) statics = std::move(other.statics);
  if (other.thread) thread = std::move(other.thread);
  math_error = std::max(math_error, other.math_error);
  made_time.add(other.made_time);
  raised_flags |= other.raised_flags;
  segments.insert(segments.end(), other.segments.begin(), other.segments.end());
  output.add(other.output);
  files.merge(other.files);
}

}  // namespace tarn::worker
