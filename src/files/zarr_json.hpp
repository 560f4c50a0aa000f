// Zarr's files, and the JSON in them.
#pragma once

#include <nlohmann/json.hpp>

#include "files/dataset.hpp"

namespace tarn::files::zarr {

using Json = nlohmann::json;
using Data = std::vector<std::byte>;

// `size` bytes from `offset`, or all the rest. Throws if the file ends first.
Data read_file(const Path& file, std::uint64_t offset = 0,
               std::optional<std::uint64_t> size = std::nullopt);
// Makes the file's folder too.
void write_file(const Path& file, std::span<const std::byte> contents);

// Null if there is no such file. A bare NaN or Infinity, which Python writes, becomes a string.
Json read_json(const Path& file);
void write_json(const Path& file, const Json& json);

// Integers become int64 or uint64, and other numbers float64. So do "NaN" and "Infinity".
// Nulls are left out.
TypedAttributes attributes_of(const Json& object);
Json json_of(const TypedAttributes& attributes);

// A type's name in Zarr 2, without the byte order: "f4".
std::string short_name_of(ElementType type);

// As in "0.3.1", or with the prefix of Zarr 3, "c/0/3/1".
std::string key_of(const Shape& position, const std::string& separator, bool has_prefix);

}  // namespace tarn::files::zarr
