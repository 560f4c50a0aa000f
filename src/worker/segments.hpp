// Runs a serial loop on several workers at once, if its bodies' state is only scratch space.
//
// Each worker has one thread, and a segment of consecutive iterations. It warms up on the few
// before those, whose writes it drops. If its state is then the same as that in which the segment
// before ends, it computes just what one thread would have. The caller checks that at each seam.
#pragma once

#include "process_state/ambient/ambient.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker::segments {

inline constexpr Index kWarmUpIterations = 32;

bool divide(const StartLaunch& message);

// On the fiber of a worker's first piece, which begins at `first`. `run` runs one iteration.
void warm_up(Launch& launch, ambient::Ambient& ambient, Index first,
             absl::FunctionRef<void(Index)> run);

// Adds this worker's segment to `outcome`, and leaves the state in it only if that is the last.
void conclude(const Launch& launch, const ambient::Left& left, Outcome& outcome);

// In the caller.
bool join_up(std::vector<Segment> segments);

}  // namespace tarn::worker::segments
