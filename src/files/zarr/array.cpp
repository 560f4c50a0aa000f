#include "files/zarr/array.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <cstring>
#include <numeric>

#include "files/limits.hpp"
#include "files/meaning.hpp"
#include "files/zarr/exports.hpp"

namespace tarn::files::zarr {
namespace {

constexpr const char* kDimensionsKey = "_ARRAY_DIMENSIONS";
constexpr Index kMostChunkBytes = INT32_MAX;

// From a type of Zarr 2, such as "U8", without its byte order.
std::optional<TextType> text_type_named(const std::string& name) {
  if (name == "O") return TextType{};
  std::uint32_t size = 0;
  if (name.find_first_of("US") != 0 || !absl::SimpleAtoi(name.substr(1), &size) || size == 0)
    return std::nullopt;
  return name.front() == 'U' ? TextType{size * sizeof(char32_t), true} : TextType{size};
}

// NumPy's dates and durations, such as "M8[ns]", are 64-bit counts. This gives their CF units.
std::optional<std::string> time_units_of(const std::string& type) {
  static const std::map<std::string, std::string> kUnits = {
      {"Y", "years"},         {"M", "months"},      {"W", "weeks"},   {"D", "days"},
      {"h", "hours"},         {"m", "minutes"},     {"s", "seconds"}, {"ms", "milliseconds"},
      {"us", "microseconds"}, {"ns", "nanoseconds"}};
  for (const auto& [code, unit] : kUnits) {
    if (type == "M8[" + code + "]") return unit + " since 1970-01-01";
    if (type == "m8[" + code + "]") return unit;
  }
  return std::nullopt;
}

// The value of a setting that must be one of a few words. The first is its default.
std::string choice_of(const Json& object, const char* key,
                      std::initializer_list<const char*> words) {
  const Json given = object.value(key, Json());
  if (given.is_null()) return *words.begin();
  if (std::ranges::none_of(words, [&](const char* word) { return given == word; }))
    fail(R"(its {} is {}, not "{}")", key, given.dump(), fmt::join(words, R"(" or ")"));
  return given;
}

Shape shape_of(const Json& lengths) {
  const auto is_whole = [](const Json& length) {
    return length.is_number() && can_hold<Index>(length.get<Number>());
  };
  if (!lengths.is_array() || !std::ranges::all_of(lengths, is_whole))
    fail("its shape or chunk shape {} is not a list of whole numbers", lengths.dump());
  return lengths.get<Shape>();
}

Values fill_of(const Json& fill, ElementType type) {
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
  if (text == "NaT" && type == ElementType::int64) return Values::of(type, {kNotATime});
  if (!is_float(type)) fail("its fill_value \"{}\" is not an integer", text);
  if (double number = 0; !text.starts_with("0x") && absl::SimpleAtod(text, &number))
    return Values::of(type, {number});
  std::uint64_t bits = 0;
  if (!text.starts_with("0x") || text.size() != 2 + 2 * size_of(type) ||
      !absl::SimpleHexAtoi(text, &bits))
    fail("its fill_value \"{}\" is not a {}", text, name_of(type));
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

// netcdf-c notes the types of attributes beside them.
void give_limits_their_types(Stored& variable, const Json& attributes) {
  const Json noted = attributes.value("_NCZARR_ATTR", attributes.value("_nczarr_attr", Json()));
  const Json types = noted.contains("types") ? noted.at("types") : Json();
  variable.has_typed_limits = true;
  for (const char* key : kLimitAttributes) {
    const auto found = variable.attributes.find(key);
    auto* values =
        found == variable.attributes.end() ? nullptr : std::get_if<Values>(&found->second);
    if (values == nullptr) continue;
    const std::string name = types.contains(key) && types.at(key).is_string() ? types.at(key) : "";
    const std::optional<ElementType> type = type_named(name.substr(name.empty() ? 0 : 1));
    const auto fits = [&](Number limit) { return holds_exactly(*type, limit); };
    if (type && std::ranges::all_of(values->numbers(), fits)) {
      *values = Values::of(*type, values->numbers());
    } else {
      variable.has_typed_limits = false;
    }
  }
}

// In one nested initialiser, g++ 12 destroys the base twice if a later part throws.
Array array_of(const std::string& name, const std::string& type, const Json& shape,
               const Json& chunk, const Json& attributes) {
  Array array;
  array.variable.name = name;
  const std::optional<std::string> time_units = time_units_of(type);
  const bool is_mask = type == "bool" || type == "b1";
  const std::optional<ElementType> element = time_units ? ElementType::int64
                                             : is_mask  ? ElementType::int8
                                                        : type_named(type);
  array.variable.type = element.value_or(ElementType::int8);
  if (!element) array.variable.holds = type + ", not integers or 32- or 64-bit floats";
  array.variable.extents = shape_of(shape);
  array.variable.attributes = attributes_of(attributes);
  array.variable.chunk = shape_of(chunk);
  give_limits_their_types(array.variable, attributes);
  // GDAL gives a projection in up to three ways, of which these are the plainest.
  const Json projection = attributes.value(kGdalProjectionKey, Json());
  for (const char* way : {"wkt", "url"})
    if (projection.contains(way) && projection.at(way).is_string())
      array.variable.attributes[kGdalProjectionKey] = projection.at(way).get<std::string>();
  // Masks and durations get the marks that xarray gives them in NetCDF.
  if (is_mask) array.variable.attributes["dtype"] = "bool";
  if (!time_units) return array;
  if (type.front() == 'm') array.variable.attributes["dtype"] = "timedelta64[ns]";
  array.variable.attributes["units"] = *time_units;
  array.variable.attributes["_FillValue"] = Values::of(ElementType::int64, {kNotATime});
  if (type.front() == 'M') array.variable.attributes["calendar"] = "proleptic_gregorian";
  return array;
}

// Reads how an array is laid out. One that is not numbers is still described if that fails.
void read_layout(Array& array, const std::function<void()>& read) {
  try {
    read();
  } catch (const Error&) {
    if (array.variable.holds.empty()) throw;
    array.text.reset();
  }
}

void set_fill(Array& array, const Json& fill) {
  array.fill = fill_of(array.variable.holds.empty() ? fill : Json(), array.variable.type);
  if (fill.is_string()) array.text_fill = fill;
  array.variable.may_omit_zeros = fill.is_null();  // As zarr-python 3 does.
  const Number number = array.fill.numbers().front();
  if (number != 0 && !std::isnan(number) && !fill.is_boolean())
    array.variable.default_fill = DefaultFill{array.fill};
}

void check_format(const Json& metadata, int version) {
  const Json& format = metadata.at("zarr_format");
  if (format != version) fail("its zarr_format {} is unsupported", format.dump());
}

Array read_version_2(const Json& metadata, const Json& attributes, const std::string& name) {
  check_format(metadata, 2);
  const Json& dtype = metadata.at("dtype");
  const std::string type = dtype.is_string() ? dtype.get<std::string>() : "|records";
  if (type.find_first_of("<>|") != 0)
    fail(R"(its dtype "{}" does not start with a byte order)", type);
  Array array =
      array_of(name, type.substr(1), metadata.at("shape"), metadata.at("chunks"), attributes);
  const Json names = attributes.value(kDimensionsKey, Json());
  name_dimensions(array.variable, names);
  Json fill = metadata.value("fill_value", Json());
  if (type.substr(1) == "b1" && fill.is_number()) fill = fill != 0;
  set_fill(array, fill);
  if (!array.variable.holds.empty()) array.text = text_type_named(type.substr(1));
  if (std::string bytes; type[1] == 'S' && absl::Base64Unescape(array.text_fill, &bytes))
    array.text_fill = bytes.erase(bytes.find_last_not_of('\0') + 1);
  // For xarray, fill_value marks missing values. Elsewhere it may as well be the commonest value.
  if (!fill.is_null() && !fill.is_boolean() && (!names.is_null() || fill == "NaN")) {
    const bool is_implied = array.variable.attributes.try_emplace("_FillValue", array.fill).second;
    const bool is_a_constructors =
        fill.is_number() && std::set{0.0, 1.0}.contains(fill.get<double>());
    array.variable.has_implied_fill = is_implied && is_a_constructors;
  }

  array.pipeline = {row_major(array.variable.extents.size()), type.front() == '>'};
  if (choice_of(metadata, "order", {"C", "F"}) == "F")
    std::ranges::reverse(array.pipeline.axis_order);
  Json codecs = metadata.value("filters", Json());
  codecs.push_back(metadata.value("compressor", Json()));
  if (array.text && array.text->width == 0) {
    if (codecs.front().is_null() || codecs.front().at("id") != "vlen-utf8") array.text.reset();
    codecs.erase(0);
  }
  read_layout(array, [&] {
    for (const Json& codec : codecs)
      if (!codec.is_null())
        array.pipeline.codecs.push_back(codec_for(codec.at("id"), codec, array.variable.type));
  });
  array.separator = choice_of(metadata, "dimension_separator", {".", "/"});
  array.has_separator = !metadata.value("dimension_separator", Json()).is_null();
  return array;
}

// In Zarr 3 an extension is its name, or an object with a name and a configuration.
std::string name_in(const Json& extension) {
  return extension.is_string() ? extension : extension.at("name");
}
Json configuration_in(const Json& extension) {
  return extension.contains("configuration") ? extension.at("configuration") : Json::object();
}

// A date's or duration's type is given its name in Zarr 2.
std::string type_in(const Json& type) {
  std::string name = name_in(type);
  if (name != "numpy.datetime64" && name != "numpy.timedelta64") return name;
  const Json configuration = configuration_in(type);
  const int factor = configuration.value("scale_factor", 1);
  return fmt::format("{}8[{}{}]", name == "numpy.datetime64" ? 'M' : 'm',
                     factor == 1 ? "" : std::to_string(factor),
                     configuration.at("unit").get<std::string>());
}

// A filter works on the numbers in the order in which they come to it, and in this machine's byte
// order. So after one, transposing and swapping bytes are undone as codecs are.
Pipeline pipeline_of(const Json& codecs, ElementType type, Shape extents, bool is_text = false) {
  Pipeline pipeline{row_major(extents.size())};
  for (const Json& codec : codecs) {
    const std::string name = name_in(codec);
    const Json configuration = configuration_in(codec);
    const bool is_filtered = std::ranges::any_of(pipeline.codecs, &Codec::reads_numbers);
    if (name == "transpose") {
      auto order = configuration.at("order").get<std::vector<std::size_t>>();
      if (!std::ranges::is_permutation(order, row_major(extents.size())))
        fail("its transpose is malformed");
      if (is_filtered) pipeline.codecs.push_back(transpose_codec(extents, order));
      std::ranges::transform(order, extents.begin(),
                             [before = extents](std::size_t axis) { return before[axis]; });
      for (std::size_t& axis : order) axis = pipeline.axis_order[axis];
      if (!is_filtered) pipeline.axis_order = order;
    } else if (name == "bytes") {
      const bool is_big = choice_of(configuration, "endian", {"little", "big"}) == "big";
      if (is_big && is_filtered) pipeline.codecs.push_back(big_endian_codec(extents));
      pipeline.big_endian = is_big && !is_filtered;
    } else if (name != "vlen-utf8" || !is_text) {
      pipeline.codecs.push_back(codec_for(name, configuration, type));
    }
  }
  if (pipeline.big_endian && std::ranges::any_of(pipeline.codecs, &Codec::reads_numbers))
    fail("it has a filter after its big-endian bytes, which is unsupported");
  return pipeline;
}

void read_codecs(Array& array, const Json& codecs) {
  Shape& chunk = array.variable.chunk;
  if (codecs.size() != 1 || name_in(codecs.at(0)) != "sharding_indexed") {
    array.pipeline = pipeline_of(codecs, array.variable.type, chunk, array.text.has_value());
    return;
  }
  const Json sharding = configuration_in(codecs.at(0));
  Shape shard = std::exchange(chunk, shape_of(sharding.at("chunk_shape")));
  array.pipeline = pipeline_of(sharding.at("codecs"), array.variable.type, chunk);
  array.shards = {
      std::move(shard),
      pipeline_of(sharding.at("index_codecs"), ElementType::uint64, Shape(chunk.size() + 1, 1)),
      choice_of(sharding, "index_location", {"end", "start"}) == "end"};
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
  Array array = array_of(name, type_in(metadata.at("data_type")), metadata.at("shape"),
                         configuration_in(grid).at("chunk_shape"), attributes);
  const Json names = metadata.value("dimension_names", Json());
  name_dimensions(array.variable,
                  names.is_null() ? attributes.value(kDimensionsKey, Json()) : names);
  set_fill(array, metadata.at("fill_value"));
  const Json& type = metadata.at("data_type");
  if (name_in(type) == "string") array.text = TextType{};
  if (name_in(type) == "fixed_length_utf32")
    array.text = TextType{configuration_in(type).at("length_bytes").get<std::uint16_t>(), true};
  decode_fill_attribute(array.variable);
  read_layout(array, [&] { read_codecs(array, metadata.at("codecs")); });

  const Json& keys = metadata.at("chunk_key_encoding");
  array.has_separator = true;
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

bool is_array(const Store& store, const Path& folder) {
  const Json metadata = read_json(store, folder / "zarr.json");
  return metadata.is_null() ? store.contains(folder / ".zarray")
                            : metadata.value("node_type", Json()) == "array";
}

Array read_array(const Store& store, const Path& folder, const std::string& name) {
  try {
    Json metadata = read_json(store, folder / "zarr.json");
    const bool is_3 = !metadata.is_null();
    if (!is_3) metadata = read_json(store, folder / ".zarray");
    Json attributes =
        is_3 ? metadata.value("attributes", Json()) : read_json(store, folder / ".zattrs");
    if (attributes.is_null()) attributes = Json::object();
    Array array =
        is_3 ? read_version_3(metadata, name) : read_version_2(metadata, attributes, name);
    array.variable.is_exported = is_exported(store, folder, metadata, attributes);
    if (is_3 && array.variable.is_exported && is_float(array.variable.type))
      array.variable.attributes.try_emplace("_FillValue", array.fill);  // And no other value.
    check_chunks(array);
    return array;
  } catch (const Error& error) {
    fail("the variable \"{}\": {}", name, error.what());
  } catch (const std::exception& error) {
    fail("the metadata of \"{}\" is malformed: {}", name, error.what());
  }
}

std::optional<Path> chunk_file(const Store& store, const Path& folder, const Array& array,
                               const Shape& position) {
  for (const bool is_usual : {true, false}) {
    const std::string other = array.separator == "." ? "/" : ".";
    const std::string key =
        key_of(position, is_usual ? array.separator : other, array.has_key_prefix);
    if (!store.contains(folder / key)) continue;
    // Older zarr-python wrote nested chunks without saying so.
    if (is_usual || !array.has_separator) return folder / key;
    fail(R"(it is stored as {}, though the metadata gives the separator "{}")", key,
         array.separator);
  }
  if (array.needs_every_chunk) {
    fail(
        "it is absent, but Tarn's export wrote every chunk. Either it is lost, or another program "
        "has blanked it and so removed its file. If it was blanked, say --blanked");
  }
  return std::nullopt;
}

}  // namespace tarn::files::zarr
