// Which variables of some files become arrays, when all are imported.
#pragma once

#include "files/series.hpp"

namespace tarn::files {

// Calls `take` with the path and the series of each variable that no series before it keeps as a
// label. Gives a warning for each that is left out. Throws if that is all of them.
Warnings for_each_variable(
    const std::vector<Path>& paths, const Readings& readings, Nodes& nodes,
    const std::function<void(const std::string&, const Series&, std::size_t expected)>& take);

}  // namespace tarn::files
