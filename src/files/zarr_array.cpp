#include "files/zarr_array.hpp"

#include <absl/strings/escaping.h>

#include <cstring>
#include <numeric>

#include "files/decoder.hpp"

namespace tarn::files::zarr {
namespace {

constexpr const char* kDimensionsKey = "_ARRAY_DIMENSIONS";
constexpr Index kMostChunkBytes = INT32_MAX;

ElementType type_named(const std::string& name, const std::string& variable) {
  if (name == "bool" || name == "b1") return ElementType::uint8;
  for (int code = 0; code <= static_cast<int>(ElementType::float64); ++code) {
    const auto type = static_cast<ElementType>(code);
    if (name == name_of(type) || name == short_name_of(type)) return type;
  }
  throw NotNumbers(variable, name + ", not integers or 32- or 64-bit floats");
}

Values fill_of(const Json& fill, ElementType type) {
  // With no fill value, zarr-python leaves out chunks of zeros.
  if (fill.is_null()) return Values::zeros(type, 1);
  if (fill.is_boolean()) return Values::of(type, {fill.get<bool>() ? 1.0L : 0.0L});
  if (fill.is_number()) {
    const auto given = std::get<Values>(attributes_of({{"fill", fill}}).at("fill"));
    const Number number = given.numbers().front();
    if (!is_float(type) && !holds_exactly(type, number))
      fail("its fill_value {} does not fit {}", fill.dump(), name_of(type));
    return Values::of(type, {number});
  }
  const auto text = fill.get<std::string>();
  if (!is_float(type)) fail("its fill_value \"{}\" is not an integer", text);
  if (!text.starts_with("0x")) return Values::of(type, {std::stold(text)});
  const std::uint64_t bits = std::stoull(text, nullptr, 16);
  Values values = Values::zeros(type, 1);
  std::memcpy(values.bytes.data(), &bits, values.bytes.size());
  return values;
}

std::vector<std::size_t> row_major(std::size_t rank) {
  std::vector<std::size_t> order(rank);
  std::iota(order.begin(), order.end(), 0);
  return order;
}

void name_dimensions(Variable& variable, const Json& names) {
  if (!names.is_null() && names.size() != variable.extents.size())
    fail("it names {} dimensions, and has {}", names.size(), variable.extents.size());
  for (std::size_t axis = 0; axis < variable.extents.size(); ++axis) {
    variable.dimensions.push_back(names.is_null() || names.at(axis).is_null()
                                      ? labels::default_dimension(axis)
                                      : names.at(axis).get<std::string>());
  }
}

// In one nested initialiser, g++ 12 destroys the base twice if a later part throws.
Array array_of(const std::string& name, const std::string& type, const Json& shape,
               const Json& chunk, const Json& attributes) {
  Array array;
  array.variable.name = name;
  array.variable.type = type_named(type, name);
  array.variable.extents = shape.get<Shape>();
  array.variable.attributes = attributes_of(attributes);
  array.variable.chunk = chunk.get<Shape>();
  return array;
}

void check_format(const Json& metadata, int version) {
  const Json& format = metadata.at("zarr_format");
  if (format != version) fail("its zarr_format {} is unsupported", format.dump());
}

Array read_version_2(const Json& metadata, const Json& attributes, const std::string& name) {
  check_format(metadata, 2);
  const Json& dtype = metadata.at("dtype");
  const std::string type = dtype.is_string() ? dtype.get<std::string>() : "|records";
  Array array =
      array_of(name, type.substr(1), metadata.at("shape"), metadata.at("chunks"), attributes);
  const Json names = attributes.value(kDimensionsKey, Json());
  name_dimensions(array.variable, names);
  const Json fill = metadata.value("fill_value", Json());
  array.fill = fill_of(fill, array.variable.type);
  // For xarray, fill_value marks missing values. Elsewhere a 0 is only the library's default.
  if (!fill.is_null() && !fill.is_boolean() && (!names.is_null() || fill != 0))
    array.variable.attributes.try_emplace("_FillValue", array.fill);

  array.pipeline = {row_major(array.variable.extents.size()), type.front() == '>'};
  if (metadata.at("order") == "F") std::ranges::reverse(array.pipeline.axis_order);
  Json codecs = metadata.value("filters", Json());
  codecs.push_back(metadata.value("compressor", Json()));
  for (const Json& codec : codecs)
    if (!codec.is_null()) array.pipeline.codecs.push_back(codec_for(codec.at("id"), codec));
  if (metadata.value("dimension_separator", Json()) == "/") array.separator = std::string("/");
  return array;
}

// In Zarr 3 an extension is its name, or an object with a name and a configuration.
std::string name_in(const Json& extension) {
  return extension.is_string() ? extension : extension.at("name");
}
Json configuration_in(const Json& extension) {
  return extension.contains("configuration") ? extension.at("configuration") : Json::object();
}

Pipeline pipeline_of(const Json& codecs, std::size_t rank) {
  Pipeline pipeline{row_major(rank)};
  for (const Json& codec : codecs) {
    const std::string name = name_in(codec);
    const Json configuration = configuration_in(codec);
    if (name == "transpose") {
      auto order = configuration.at("order").get<std::vector<std::size_t>>();
      if (!std::ranges::is_permutation(order, row_major(rank))) fail("its transpose is malformed");
      for (std::size_t& axis : order) axis = pipeline.axis_order[axis];
      pipeline.axis_order = order;
    } else if (name == "bytes") {
      pipeline.big_endian = configuration.value("endian", Json()) == "big";
    } else {
      pipeline.codecs.push_back(codec_for(name, configuration));
    }
  }
  return pipeline;
}

void read_codecs(Array& array, const Json& codecs) {
  const std::size_t rank = array.variable.extents.size();
  if (codecs.size() != 1 || name_in(codecs.at(0)) != "sharding_indexed") {
    array.pipeline = pipeline_of(codecs, rank);
    return;
  }
  const Json sharding = configuration_in(codecs.at(0));
  array.pipeline = pipeline_of(sharding.at("codecs"), rank);
  array.shards = {std::exchange(array.variable.chunk, sharding.at("chunk_shape").get<Shape>()),
                  pipeline_of(sharding.at("index_codecs"), rank + 1),
                  sharding.value("index_location", "end") == "end"};
}

// xarray writes a float's _FillValue as the base 64 of a double.
void decode_fill_attribute(Variable& variable) {
  std::string bytes;
  if (!absl::Base64Unescape(labels::text_of(variable.attributes, "_FillValue"), &bytes) ||
      bytes.size() != sizeof(double) ||
      !std::holds_alternative<std::string>(variable.attributes.at("_FillValue")))
    return;
  Values fill = Values::zeros(ElementType::float64, 1);
  std::memcpy(fill.bytes.data(), bytes.data(), bytes.size());
  variable.attributes["_FillValue"] = fill;
}

// A later extension may change what the chunks mean, unless it says that it doesn't.
void refuse_unknown_fields(const Json& metadata) {
  constexpr std::array kKnown{
      "zarr_format",        "node_type",  "shape",  "data_type",  "chunk_grid",
      "chunk_key_encoding", "fill_value", "codecs", "attributes", "storage_transformers",
      "dimension_names"};
  for (const auto& [key, value] : metadata.items()) {
    const bool optional = value.is_object() && value.value("must_understand", Json()) == false;
    if (!optional && std::ranges::count(kKnown, key) == 0)
      fail("it uses the extension \"{}\", which is unsupported", key);
  }
}

Array read_version_3(const Json& metadata, const std::string& name) {
  check_format(metadata, 3);
  refuse_unknown_fields(metadata);
  const Json& grid = metadata.at("chunk_grid");
  if (name_in(grid) != "regular") fail("its chunk grid \"{}\" is unsupported", name_in(grid));
  if (!metadata.value("storage_transformers", Json()).empty())
    fail("it uses storage transformers, which are unsupported");
  const Json attributes = metadata.value("attributes", Json::object());
  Array array = array_of(name, name_in(metadata.at("data_type")), metadata.at("shape"),
                         configuration_in(grid).at("chunk_shape"), attributes);
  const Json names = metadata.value("dimension_names", Json());
  name_dimensions(array.variable,
                  names.is_null() ? attributes.value(kDimensionsKey, Json()) : names);
  array.fill = fill_of(metadata.at("fill_value"), array.variable.type);
  decode_fill_attribute(array.variable);
  read_codecs(array, metadata.at("codecs"));

  const Json& keys = metadata.at("chunk_key_encoding");
  array.has_key_prefix = name_in(keys) == "default";
  array.separator = configuration_in(keys).value("separator", array.has_key_prefix ? "/" : ".");
  if ((!array.has_key_prefix && name_in(keys) != "v2") ||
      (array.separator != "/" && array.separator != "."))
    fail("its chunk key encoding {} is unsupported", keys.dump());
  return array;
}

void check_chunks(const Array& array) {
  const Stored& variable = array.variable;
  const Shape& file = array.shards ? array.shards->extents : variable.chunk;
  bool fit =
      variable.chunk.size() == variable.extents.size() && file.size() == variable.chunk.size();
  for (std::size_t axis = 0; fit && axis < file.size(); ++axis)
    fit = variable.chunk[axis] > 0 && file[axis] > 0 && file[axis] % variable.chunk[axis] == 0;
  if (!fit) fail("its chunks do not fit its shape");
  dynamic::count_of(variable.extents);
  if (dynamic::count_of(variable.chunk) * size_of(variable.type) > kMostChunkBytes)
    fail("its chunks are over 2 GiB. Rewrite it with smaller ones");
}

}  // namespace

bool is_array(const Path& folder) {
  const Json metadata = read_json(folder / "zarr.json");
  return metadata.is_null() ? std::filesystem::exists(folder / ".zarray")
                            : metadata.value("node_type", Json()) == "array";
}

Array read_array(const Path& folder, const std::string& name) {
  try {
    const Json metadata = read_json(folder / "zarr.json");
    const Json attributes = read_json(folder / ".zattrs");
    Array array = metadata.is_null()
                      ? read_version_2(read_json(folder / ".zarray"),
                                       attributes.is_null() ? Json::object() : attributes, name)
                      : read_version_3(metadata, name);
    check_chunks(array);
    return array;
  } catch (const NotNumbers&) {
    throw;
  } catch (const Error& error) {
    fail("the variable \"{}\": {}", name, error.what());
  } catch (const std::exception& error) {
    fail("the metadata of \"{}\" is malformed: {}", name, error.what());
  }
}

}  // namespace tarn::files::zarr
