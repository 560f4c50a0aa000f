#include "process_state/ambient/made_time.hpp"

namespace tarn::ambient {

MadeTime MadeTime::of(std::tm given, std::time_t result) {
  const int is_summer = given.tm_isdst;
  const std::time_t local = timegm(&given);
  return {.local_seconds = local, .is_summer = is_summer, .offset = local - result};
}

void MadeTime::add(const MadeTime& other) {
  if (other.iteration < 0) return;
  const bool differs = iteration >= 0 && offset != other.offset;
  const bool vary = do_offsets_vary || other.do_offsets_vary || differs;
  if (other.iteration == iteration) {
    // The top bits name the node, as an iteration may begin on one and run again on another.
    const bool are_ordered = order != 0 && other.order != 0 && (order ^ other.order) >> 48 == 0;
    const bool doubt = is_in_doubt || other.is_in_doubt || (differs && !are_ordered);
    if (other.order > order) *this = other;
    if (!are_ordered) order = 0;
    is_in_doubt = doubt;
  } else if (other.iteration > iteration) {
    *this = other;
  }
  do_offsets_vary = vary;
  is_in_doubt |= vary && iteration == kAnywhere;
}

void MadeTime::repeat() const {
  if (iteration < 0) return;
  std::tm parts{};
  gmtime_r(&local_seconds, &parts);
  parts.tm_isdst = is_summer;
  std::ignore = std::mktime(&parts);
}

}  // namespace tarn::ambient
