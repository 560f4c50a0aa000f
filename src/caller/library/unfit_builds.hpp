// Ways to build a program with which its loops may work, but often fail for no reason that shows.
#pragma once

#include "base/status.hpp"

namespace tarn::library {

// Ends a program whose variables Tarn's own threads would share.
void check_linking();

// Adds the likely cause to a loop's fault, if it is one of those.
Status naming_unfit_build(Status status);

}  // namespace tarn::library
