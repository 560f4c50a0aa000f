// Who may ask for an array's lock.
#pragma once

#include <set>

#include "caller/loops/program.hpp"

namespace tarn::loops {

// kDenied if this user may only read one of the arrays. They could otherwise hold up its writers
// for as long as they liked.
Status check_may_lock(Program& program, const std::set<ArrayId>& arrays);

}  // namespace tarn::loops
