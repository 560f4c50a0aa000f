// The JSON in Zarr's files.
#pragma once

#include <nlohmann/json.hpp>

#include "files/zarr/store.hpp"

namespace tarn::files::zarr {

using Json = nlohmann::json;

// An export's arrays have this attribute, which says that every chunk has a file. It holds their
// shape and chunk shape, so that it lapses if another program changes those. xarray hides it.
inline constexpr const char* kWholeKey = "_NC_tarn_all_chunks";

// Null if there is no such file. A bare NaN or Infinity, which Python writes, becomes a string.
Json read_json(const Store& store, const Path& file);
std::string text_of(const Json& json);
void write_json(const Path& file, const Json& json);

// Integers become int64 or uint64, and other numbers float64. So do "NaN" and "Infinity".
// Nulls are left out.
TypedAttributes attributes_of(const Json& object);
Json json_of(const TypedAttributes& attributes);

// A type's name in Zarr 2, without the byte order: "f4".
std::string short_name_of(ElementType type);
// The type with that name, or with a name of Zarr 3 such as "float32".
std::optional<ElementType> type_named(const std::string& name);

// As in "0.3.1", or with the prefix of Zarr 3, "c/0/3/1".
std::string key_of(const Shape& position, const std::string& separator, bool has_prefix);

}  // namespace tarn::files::zarr
