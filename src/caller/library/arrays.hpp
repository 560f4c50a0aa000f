// From an array's name to its record, and from that to a handle.
#pragma once

#include "caller/loops/program.hpp"
#include "tarn/array.hpp"

namespace tarn::library {

// Throws unless there is such an array, of this type and rank.
catalog::ArrayInfo record_of(std::string_view what, loops::Program& program,
                             const std::string& name, ElementType type, int rank);

detail::AnyArray handle_for(const loops::KnownArray& array);

}  // namespace tarn::library
