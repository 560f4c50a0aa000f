// The marks by which detail/register_sweeper.hpp shows a stencil's values to the plugin.
//
// If a body computes all its results and never shows the bits of a neighbour, no sweep can tell one
// NaN from another. Its results then need no guards, and the runtime mends the last sweep's.
#pragma once

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {

// Each is empty assembly, with one operand that is also its result.
enum class Mark { kNone, kNeighbour, kResult, kVerdict };

Mark mark_of(gimple* statement);
// Turns each into a copy, or the verdict into its answer.
void remove_marks(function* code, bool results_are_unguarded);

}  // namespace tarn::plugin
