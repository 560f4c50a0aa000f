// Keeps a launch's use of static variables to what a serial loop would make of them.
//
// Bodies that run in parallel may only read them. One that writes makes its loop serial, and what
// segments write goes back to the caller. One that reaches a function-local static's initialiser
// makes the caller rehearse the loop, as execute/rehearsal.hpp describes.
#pragma once

#include "worker/launch/launch.hpp"

namespace tarn::worker::statics {

// Once, before any body runs.
void hook_own_modules();

// Whether the launch can start without set_up(), which must wait until no body runs.
bool are_set_up(const StartLaunch& message);
Status set_up(const StartLaunch& message);

// After each run of a fiber.
void check_for_writes(Launch& launch);
// The part of that which any thread may do while bodies run.
void heed_write(Launch& launch);

// Adds what the launch has written to its last outcome.
void conclude(const Launch& launch, Outcome& outcome);

}  // namespace tarn::worker::statics
