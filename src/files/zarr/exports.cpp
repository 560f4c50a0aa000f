// Exports up to 0.2.0 have no kWholeKey, so they are known by the way in which they were written. A
// program that changes an array's metadata writes it in its own way. Once it has done so to the
// root's copy too, the store is its own.
#include "files/zarr/exports.hpp"

namespace tarn::files::zarr {
namespace {

// Null if there is none. A store needs no such list, so one that is damaged counts as none.
Json consolidated(const Store& store, const Path& root, bool is_3) {
  try {
    return read_json(store, root / (is_3 ? "zarr.json" : ".zmetadata"))
        .at(Json::json_pointer(is_3 ? "/consolidated_metadata/metadata" : "/metadata"));
  } catch (const std::exception&) {
    return nullptr;
  }
}

// zarr-python leaves its keys unsorted or indents by four, and ends with no newline.
bool has_own_style(const Store& store, const Path& file) {
  const Data bytes = store.read(file);
  return text_of(read_json(store, file)) ==
         std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

// Other writers of Zarr 3 begin with zarr_format, as its specification does.
bool has_sorted_keys(const Store& store, const Path& file) {
  const Data bytes = store.read(file);
  const auto in_order = nlohmann::ordered_json::parse(
      std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()), nullptr, false);
  return in_order.dump() == read_json(store, file).dump();
}

bool has_own_fill(const Json& metadata) {
  const Json& type = metadata.at("data_type");
  const bool holds_floats = type == "float32" || type == "float64";
  return metadata.at("fill_value") == (holds_floats       ? Json("NaN")
                                       : type == "string" ? Json("")
                                                          : Json(0));
}

bool has_own_codecs(const Json& metadata) {
  const Json& codecs = metadata.at("codecs");
  const Json::json_pointer checksum("/1/configuration/checksum");
  return codecs.size() == 1
             ? !codecs.contains(Json::json_pointer("/0/configuration/codecs"))
             : codecs.size() == 2 && codecs.contains(checksum) && codecs.at(checksum) == true;
}

bool has_own_storage_2(const Json& metadata) {
  const Json compressor = metadata.value("compressor", Json());
  const bool holds_floats = metadata.at("dtype") == "<f4" || metadata.at("dtype") == "<f8";
  return metadata.value("fill_value", Json()) == (holds_floats ? Json("NaN") : Json()) &&
         (compressor.is_null() || compressor.at("id") == "zstd");
}

// zarr-python, which is what consolidates metadata, always adds storage_transformers.
bool has_own_keys(const Json& metadata, bool is_3) {
  using Keys = std::set<std::string>;
  Keys keys;
  for (const auto& item : metadata.items()) keys.insert(item.key());
  return keys ==
         (is_3 ? Keys{"attributes", "chunk_grid", "chunk_key_encoding", "codecs", "data_type",
                      "dimension_names", "fill_value", "node_type", "shape", "zarr_format"}
               : Keys{"chunks", "compressor", "dtype", "fill_value", "filters", "order", "shape",
                      "zarr_format"});
}

// Whether the root's copy of its metadata is an export's, and says that it is stored as it is now.
bool has_own_copy(const Store& store, const Path& folder, const Json& metadata, bool is_3) {
  const Path root = folder.parent_path();
  const Json all = consolidated(store, root, is_3);
  const std::string key = folder.filename().string() + (is_3 ? "" : "/.zarray");
  if (!all.contains(key) || !has_own_keys(all.at(key), is_3)) return false;
  const auto is_same = [&](const char* name) {
    return all.at(key).at(name) == metadata.value(name, Json());
  };
  return is_same("shape") && is_same(is_3 ? "chunk_grid" : "chunks") &&
         (is_3 ? has_own_fill(metadata) && has_own_codecs(metadata)
               : has_own_storage_2(metadata)) &&
         has_own_style(store, root / (is_3 ? "zarr.json" : ".zmetadata"));
}

}  // namespace

bool is_exported(const Store& store, const Path& folder, const Json& metadata,
                 const Json& attributes) {
  const bool is_3 = metadata.contains("node_type");
  if (attributes.contains(kWholeKey)) {
    const Json& chunk =
        metadata.at(Json::json_pointer(is_3 ? "/chunk_grid/configuration/chunk_shape" : "/chunks"));
    // Another array may have a copy of the attributes.
    return attributes.at(kWholeKey) == Json::array({metadata.at("shape"), chunk}).dump() &&
           (is_3 ? has_own_fill(metadata) && has_own_codecs(metadata)
                 : has_own_storage_2(metadata));
  }
  if (!is_3 && has_own_keys(metadata, is_3) && has_own_style(store, folder / ".zarray"))
    return true;
  if (!is_3 || !has_own_keys(metadata, is_3)) return has_own_copy(store, folder, metadata, is_3);
  if (!has_own_fill(metadata) || !has_sorted_keys(store, folder / "zarr.json")) return false;
  if (has_own_style(store, folder / "zarr.json")) return true;
  const Json all = consolidated(store, folder.parent_path(), is_3);
  return all.contains(folder.filename().string()) && all.at(folder.filename().string()) == metadata;
}

std::set<Path> files_of_export(const Store& store, const Path& root, bool is_version_3) {
  const Json all = consolidated(store, root, is_version_3);
  if (!all.is_object()) return {};
  const auto is_own = [&](const Json& entry) {
    if (!is_version_3) return entry.contains(kWholeKey);
    return (has_own_keys(entry, true) && has_sorted_keys(store, root / "zarr.json")) ||
           (entry.contains("attributes") && entry.at("attributes").contains(kWholeKey));
  };
  if (std::ranges::none_of(all, is_own) &&
      (is_version_3 || !has_own_style(store, root / ".zmetadata")))
    return {};
  std::set<Path> files;
  for (const auto& item : all.items())
    files.insert(is_version_3 ? Path(item.key()) / "zarr.json" : Path(item.key()));
  return files;
}

}  // namespace tarn::files::zarr
