#include "files/zarr_codecs.hpp"

namespace tarn::files {
namespace {

using zarr::Json;

Json metadata_2(const Variable& variable, const Shape& chunk) {
  return {{"zarr_format", 2},
          {"shape", variable.extents},
          {"chunks", chunk},
          {"dtype", (size_of(variable.type) == 1 ? "|" : "<") + zarr::short_name_of(variable.type)},
          // Any integer here would be read as missing.
          {"fill_value", is_float(variable.type) ? Json("NaN") : Json()},
          {"order", "C"},
          {"filters", nullptr},
          {"compressor", {{"id", "zstd"}, {"level", 1}}}};
}

Json extension(const char* name, Json configuration) {
  return {{"name", name}, {"configuration", std::move(configuration)}};
}

Json metadata_3(const Variable& variable, const Shape& chunk) {
  return {{"zarr_format", 3},
          {"node_type", "array"},
          {"shape", variable.extents},
          {"data_type", name_of(variable.type)},
          {"chunk_grid", extension("regular", {{"chunk_shape", chunk}})},
          {"chunk_key_encoding", extension("default", {{"separator", "/"}})},
          {"fill_value", is_float(variable.type) ? Json("NaN") : Json(0)},
          {"codecs",
           {extension("bytes", {{"endian", "little"}}),
            extension("zstd", {{"level", 1}, {"checksum", false}})}},
          {"dimension_names", variable.dimensions},
          {"attributes", zarr::json_of(variable.attributes)}};
}

class ZarrWriter : public Writer {
 public:
  ZarrWriter(Path folder, const Field& field, Shape chunk, int version)
      : root_(std::move(folder)),
        version_(version),
        name_(field.variable.name),
        chunk_(std::move(chunk)) {
    describe(field.variable, chunk_);
    for (const auto& [name, label] : field.labels) {
      Shape whole = label.variable.extents;
      for (Index& extent : whole) extent = std::max<Index>(extent, 1);
      describe(label.variable, whole);
      write_chunks(name, whole, dynamic::whole(label.variable.extents), label.values);
    }
    describe_group(zarr::json_of(field.file_attributes));
  }

  void write(const Region& region, const Values& values) override {
    write_chunks(name_, chunk_, region, values);
  }
  void close() override {}

 private:
  void add(const std::string& key, const Json& json) {
    zarr::write_json(root_ / key, json);
    consolidated_[version_ == 2 ? key : Path(key).parent_path().string()] = json;
  }

  void describe(const Variable& variable, const Shape& chunk) {
    const std::string& name = variable.name;
    if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos ||
        name == "zarr.json")
      fail("Zarr does not allow a variable named \"{}\"", name);
    if (version_ == 3) return add(name + "/zarr.json", metadata_3(variable, chunk));
    Json attributes = zarr::json_of(variable.attributes);
    attributes["_ARRAY_DIMENSIONS"] = variable.dimensions;
    add(name + "/.zarray", metadata_2(variable, chunk));
    add(name + "/.zattrs", attributes);
  }

  void describe_group(const Json& attributes) {
    if (version_ == 3) {
      const Json children = {
          {"kind", "inline"}, {"must_understand", false}, {"metadata", consolidated_}};
      return zarr::write_json(root_ / "zarr.json", {{"zarr_format", 3},
                                                    {"node_type", "group"},
                                                    {"attributes", attributes},
                                                    {"consolidated_metadata", children}});
    }
    add(".zgroup", {{"zarr_format", 2}});
    add(".zattrs", attributes);
    zarr::write_json(root_ / ".zmetadata",
                     {{"zarr_consolidated_format", 1}, {"metadata", consolidated_}});
  }

  void write_chunks(const std::string& name, const Shape& chunk_extents, const Region& region,
                    const Values& values) const {
    dynamic::for_each_cell(region, chunk_extents, [&](const Shape& position, const Region& cell) {
      Values chunk = Values::zeros(values.type, dynamic::count_of(chunk_extents));
      dynamic::copy_shared(values.bytes.data(), region, dynamic::strides_of(region.extents),
                           chunk.bytes.data(), cell, size_of(values.type));
      const std::string key = zarr::key_of(position, version_ == 2 ? "." : "/", version_ == 3);
      zarr::write_file(root_ / name / key, zarr::compress_zstd(chunk.bytes));
    });
  }

  Path root_;
  int version_;
  std::string name_;
  Shape chunk_;
  Json consolidated_ = Json::object();
};

}  // namespace

std::unique_ptr<Writer> create_zarr(const Path& folder, const Field& field, const Shape& chunk,
                                    int version) {
  return std::make_unique<ZarrWriter>(folder, field, chunk, version);
}

}  // namespace tarn::files
