#include "files/zarr/chunks.hpp"
#include "files/zarr/codecs.hpp"

namespace tarn::files {
namespace {

using zarr::Json;

Json metadata_2(const Variable& variable, const Shape& chunk, int level) {
  return {{"zarr_format", 2},
          {"shape", variable.extents},
          {"chunks", chunk},
          {"dtype", (size_of(variable.type) == 1 ? "|" : "<") + zarr::short_name_of(variable.type)},
          // Any integer here would be read as missing.
          {"fill_value", is_float(variable.type) ? Json("NaN") : Json()},
          {"order", "C"},
          {"filters", nullptr},
          {"compressor", level == 0 ? Json() : Json{{"id", "zstd"}, {"level", level}}}};
}

Json extension(const char* name, Json configuration) {
  return {{"name", name}, {"configuration", std::move(configuration)}};
}

Json metadata_3(const Variable& variable, const Shape& chunk, int level) {
  Json codecs = Json::array({extension("bytes", {{"endian", "little"}})});
  if (level > 0) codecs.push_back(extension("zstd", {{"level", level}, {"checksum", true}}));
  return {{"zarr_format", 3},
          {"node_type", "array"},
          {"shape", variable.extents},
          {"data_type", name_of(variable.type)},
          {"chunk_grid", extension("regular", {{"chunk_shape", chunk}})},
          {"chunk_key_encoding", extension("default", {{"separator", "/"}})},
          {"fill_value", is_float(variable.type) ? Json("NaN") : Json(0)},
          {"codecs", codecs},
          {"dimension_names", variable.dimensions}};
}

void make_textual(Json& metadata) {
  metadata["fill_value"] = nullptr;
  if (metadata.at("zarr_format") == 2) {
    metadata["dtype"] = "|O";
    metadata["filters"] = Json::array({Json{{"id", "vlen-utf8"}}});
  } else {
    metadata["data_type"] = "string";
    metadata["fill_value"] = "";
    metadata["codecs"][0] = extension("vlen-utf8", Json::object());
  }
}

// A count, and then each line after its length.
zarr::Data joined_with_lengths(const labels::Strings& lines) {
  zarr::Data data;
  const auto add = [&](auto bytes) { data.insert(data.end(), bytes.begin(), bytes.end()); };
  const auto add_number = [&](std::uint32_t number) { add(std::as_bytes(std::span(&number, 1))); };
  add_number(lines.size());
  for (const std::string& line : lines) {
    add_number(line.size());
    add(std::as_bytes(std::span(line)));
  }
  return data;
}

class ZarrWriter : public Writer {
 public:
  ZarrWriter(Path folder, const Contents& contents, int version)
      : root_(std::move(folder)),
        version_(version),
        level_(contents.compression),
        attributes_(zarr::json_of(contents.attributes)) {
    for (const Contents::Main& variable : contents.variables) describe(variable, variable.chunk);
    for (const auto& [name, label] : contents.labels) {
      Shape whole = label.variable.extents;
      for (Index& extent : whole) extent = std::max<Index>(extent, 1);
      describe(label.variable, whole, label.text.has_value());
      if (dynamic::count_of(label.variable.extents) == 0) continue;
      write_chunk(name, Shape(whole.size()),
                  label.text ? joined_with_lengths(*label.text) : label.values.bytes);
    }
    describe_group();
  }

  void write(const Contents::Main& variable, const Region& region, const Values& values) override {
    for_each_chunk(region, values, variable.chunk,
                   [&](const Shape& position, const Region& /*cell*/, zarr::Data& bytes) {
                     write_chunk(variable.name, position, std::move(bytes));
                   });
  }
  void close() override {}

  void add_attribute(const std::string& variable, const std::string& key,
                     const std::string& text) override {
    const std::string file = variable + (version_ == 2 ? "/.zattrs" : "/zarr.json");
    Json json = consolidated_.at(version_ == 2 ? file : variable);
    (version_ == 2 ? json : json.at("attributes"))[key] = text;
    add(file, json);
    describe_group();
  }

 private:
  void add(const std::string& key, const Json& json) {
    zarr::write_json(root_ / key, json);
    consolidated_[version_ == 2 ? key : Path(key).parent_path().string()] = json;
  }

  void describe(const Variable& variable, const Shape& chunk, bool is_text = false) {
    const std::string& name = variable.name;
    if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos ||
        name == "zarr.json")
      fail("Zarr does not allow a variable named \"{}\"", name);
    Json metadata = (version_ == 2 ? metadata_2 : metadata_3)(variable, chunk, level_);
    if (is_text) make_textual(metadata);
    Json attributes = zarr::json_of(variable.attributes);
    attributes[zarr::kWholeKey] = Json::array({variable.extents, chunk}).dump();
    if (version_ == 3) {
      metadata["attributes"] = attributes;
      return add(name + "/zarr.json", metadata);
    }
    attributes["_ARRAY_DIMENSIONS"] = variable.dimensions;
    add(name + "/.zarray", metadata);
    add(name + "/.zattrs", attributes);
  }

  void describe_group() {
    if (version_ == 3) {
      const Json children = {
          {"kind", "inline"}, {"must_understand", false}, {"metadata", consolidated_}};
      return zarr::write_json(root_ / "zarr.json", {{"zarr_format", 3},
                                                    {"node_type", "group"},
                                                    {"attributes", attributes_},
                                                    {"consolidated_metadata", children}});
    }
    add(".zgroup", {{"zarr_format", 2}});
    add(".zattrs", attributes_);
    zarr::write_json(root_ / ".zmetadata",
                     {{"zarr_consolidated_format", 1}, {"metadata", consolidated_}});
  }

  void write_chunk(const std::string& name, const Shape& position, zarr::Data bytes) const {
    zarr::write_file(zarr::chunk_file(root_ / name, position, version_),
                     zarr::encoded_chunk(std::move(bytes), level_));
  }

  Path root_;
  int version_;
  int level_;
  Json attributes_;  // Of the group.
  Json consolidated_ = Json::object();
};

}  // namespace

Path zarr::chunk_file(const Path& variable, const Shape& position, int version) {
  return variable / key_of(position, version == 2 ? "." : "/", version == 3);
}

zarr::Data zarr::encoded_chunk(Data values, int compression) {
  return compression == 0 ? std::move(values) : compress_zstd(values, compression);
}

std::unique_ptr<Writer> create_zarr(const Path& folder, const Contents& contents, int version) {
  return std::make_unique<ZarrWriter>(folder, contents, version);
}

}  // namespace tarn::files
