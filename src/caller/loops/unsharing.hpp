// What a program is told after it has lowered a right.
#pragma once

#include "caller/loops/connection.hpp"

namespace tarn::loops {

// Names, on standard error, the nodes that don't confirm that they know of the change to `array`.
void warn_of_uninformed_nodes(Connection& connection, const std::string& array);

}  // namespace tarn::loops
