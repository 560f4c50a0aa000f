// Where workers stand with the kernel. It holds whatever a body does, and whatever pace it keeps.
#pragma once

#include <sys/types.h>

#include "base/program_class.hpp"

namespace tarn::node {

// How much nicer than its node a worker is. That can only rise, so one that has had a heavy load
// stays at its class's for as long as it lives.
inline constexpr int kNicenessOfLightLoad = 2;
int niceness_of(ProgramClass program_class);

// Makes all threads of a process and of its descendants at least so much nicer than this process.
void make_nicer(pid_t process, int by);

}  // namespace tarn::node
