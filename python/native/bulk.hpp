// Reads and writes of any size, in parts between which they can be interrupted.
#pragma once

#include "caller/dynamic/array.hpp"
#include "caller/library/read_set.hpp"

namespace tarn::python {

// Reads from a snapshot that is shared. Without one, each of these takes its own.
using Get = library::ReadSet::Get;

void read_box(const dynamic::Array& array, const Get& get, const dynamic::Region& box,
              std::span<std::byte> values);
// As dynamic::gather.
void read_places(const dynamic::Array& array, const Get& get, const std::vector<Index>& places,
                 std::span<std::byte> values);

// Reads, from one snapshot, the elements at every combination of the given indices, in row-major
// order. Each axis's indices must ascend.
void read_outer(const dynamic::Array& array, const Get& get,
                const std::vector<dynamic::Shape>& indices, std::span<std::byte> values);

// All or nothing. If it is interrupted before it has sent all its values, it writes nothing.
void write_box(const dynamic::Array& array, const dynamic::Region& box,
               std::span<const std::byte> values);

}  // namespace tarn::python
