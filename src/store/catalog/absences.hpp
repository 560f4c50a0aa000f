// For how long nodes have been unfit. Each node keeps what the catalog's leader last said of that,
// so that the next leader counts on.
#pragma once

#include <map>
#include <optional>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::catalog {

// Machines share no clock, so these are the nanoseconds that had passed when it was sent.
struct Absences {
  std::map<NodeId, Duration::rep> unfit_for;
  Duration::rep age = 0;  // Since a leader said so.
  TARN_FIELDS(unfit_for, age)

  Absences after(Duration time) const {
    Absences later = *this;
    for (auto& [node, span] : later.unfit_for) span += time.count();
    later.age += time.count();
    return later;
  }
};

}  // namespace tarn::catalog
