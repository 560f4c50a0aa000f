// Reads and writes of any size, in parts between which they can be interrupted.
#pragma once

#include "caller/dynamic/array.hpp"

namespace tarn::python {

// Reads, from one snapshot, the elements at every combination of the given indices, in row-major
// order. Each axis's indices must ascend.
void read_outer(const dynamic::Array& array, const std::vector<dynamic::Shape>& indices,
                std::span<std::byte> values);

// All or nothing. If it is interrupted before it has sent all its values, it writes nothing.
void write_box(const dynamic::Array& array, const dynamic::Region& box,
               std::span<const std::byte> values);

}  // namespace tarn::python
