// Whether two variables' attributes give the same numbers the same meaning.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// The attribute in which GDAL gives a Zarr array's projection. It is kept as "crs".
inline constexpr const char* kGdalProjectionKey = "_CRS";

// Whether it has the attributes of a grid mapping.
bool defines_projection(const Variable& variable);

// Those of its file's own attributes that place the grid, as WRF's do.
TypedAttributes placing_of(const Field& field);
// Throws if both give one of those, and differ in it.
void require_same_placing(const Field& a, const Field& b);

// One file may hold as doubles what another holds as floats.
bool have_same_values(const Values& a, const Values& b);

// The attributes that change what its numbers mean, but that a file may leave unsaid.
TypedAttributes meaning_of(const Variable& variable);

// Whether one of the field's labels is a grid mapping, which is its attributes.
bool is_mapping(const Field& field, const std::string& name);

// Each throws, with the difference, unless the two agree.
void require_same(const std::string& what, const std::string& a, const std::string& b);
void require_same_meaning(const Variable& a, const Variable& b);
void require_same_projection(const Variable& a, const Variable& b);

}  // namespace tarn::files
