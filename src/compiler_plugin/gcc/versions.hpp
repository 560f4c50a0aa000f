// Tells each access which version of a body it is in, as soon as it has been inlined there. See
// tarn/detail/version.hpp.
//
// g++ finds the same by itself, but only after its dearest early passes have gone over all forms.
#pragma once

#include "compiler_plugin/gcc/gcc.hpp"

namespace tarn::plugin {

opt_pass* make_versions_pass();

}  // namespace tarn::plugin
