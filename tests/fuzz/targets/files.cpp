// Files that people write or bring.
#include "files/calendar.hpp"
#include "files/decoder.hpp"
#include "files/netcdf/classic_length.hpp"
#include "files/zarr/codecs.hpp"
#include "fuzz/target.hpp"
#include "net/config/cluster.hpp"
#include "net/config/keys.hpp"

namespace tarn::fuzz {
namespace {

using namespace std::string_literals;

template <class Parse>
bool succeeds(Parse parse) {
  try {
    parse();
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool read_settings(std::string_view input) {
  const std::filesystem::path file = empty_folder() / "settings";
  write_input(file, input);
  return config::read_cluster(file).ok() || config::read_node_key(file).ok() ||
         config::read_client_key(file).ok() || config::parse_size(input).ok();
}

Inputs settings_seeds() {
  const std::filesystem::path folder = empty_folder();
  config::Cluster cluster{.memory_bytes = 1 << 30};
  for (std::uint16_t k = 0; k < 3; ++k)
    cluster.nodes.push_back({NodeId{k}, "localhost", static_cast<std::uint16_t>(7000 + k), "here"});
  TARN_CHECK(config::create_cluster(folder / "cluster.toml", cluster).ok());
  Inputs inputs{"4GiB", "format = \u00e9"};
  for (const char* name : {"cluster.toml", "node.key", "client.key"}) {
    const files::zarr::Data bytes = files::zarr::open_store(folder)->read(folder / name);
    inputs.emplace_back(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  return inputs;
}

// The input is an array's metadata, a zero byte, and its first chunk.
bool read_zarr(std::string_view input) {
  const std::filesystem::path folder = empty_folder() / "v";
  const std::string_view metadata = input.substr(0, input.find('\0'));
  const bool is_old = metadata.find("dtype") != std::string_view::npos;
  write_input(folder / (is_old ? ".zarray" : "zarr.json"), metadata);
  write_input(folder / (is_old ? "0.0" : "c/0/0"),
              input.substr(std::min(metadata.size() + 1, input.size())));
  return succeeds([&] {
    const auto reader = files::open_zarr(folder);
    const std::optional<files::Stored> variable = reader->find("v");
    if (!variable || dynamic::count_of(variable->chunk) > 1 << 20) throw Error("too slow to read");
    dynamic::Region corner = dynamic::whole(variable->extents);
    for (Index& extent : corner.extents)
      extent = std::min<Index>(extent, corner.extents.size() > 4 ? 1 : 5);
    if (!variable->holds.empty()) {
      for (const bool is_one_letter_each : {false, true})
        reader->read_text(*variable, is_one_letter_each);
      return;
    }
    files::Decoder decoder(*variable, {.fill = Readings::Fill::missing});
    decoder.decode(reader->read(*variable, corner), corner);
    decoder.check_whole();
  });
}

Inputs zarr_seeds() {
  const std::string values(12, '\1');
  const files::zarr::Data packed = files::zarr::compress_zstd(std::as_bytes(std::span(values)));
  const std::string compressed(reinterpret_cast<const char*>(packed.data()), packed.size());
  const std::string old =
      R"({"zarr_format":2,"shape":[4,5],"chunks":[2,3],"dtype":">i2","fill_value":-9,"order":"F",)";
  const std::string recent =
      R"({"zarr_format":3,"node_type":"array","shape":[4,5],"data_type":"int16","fill_value":0,)"
      R"("chunk_grid":{"name":"regular","configuration":{"chunk_shape":[2,3]}},)"
      R"("chunk_key_encoding":{"name":"default"},"dimension_names":["y","x"],"attributes":)"
      R"({"scale_factor":0.5,"valid_range":[0,999],"_FillValue":3,"_Unsigned":"true"},"codecs":)";
  const std::string bytes = R"({"name":"bytes","configuration":{"endian":"little"}})";
  const std::string index(wire::encode_flat(std::array<std::uint64_t, 2>{0, 12}).text());
  return {old + R"("compressor":{"id":"zstd"},"filters":[{"id":"shuffle","elementsize":2}]})" +
              '\0' + compressed,
          R"({"zarr_format":2,"shape":[1,1],"chunks":[1,1],"dtype":"|O","order":"C",)"
          R"("filters":[{"id":"vlen-utf8"}]})"
          "\0\1\0\0\0\2\0\0\0ab"s,
          old + R"("filters":[{"id":"delta","dtype":">i2"},)" +
              R"({"id":"fixedscaleoffset","dtype":">i2","astype":"<i2","scale":2,"offset":1}]})" +
              '\0' + values,
          old + R"("compressor":{"id":"lz4"}})" + '\0' + "\x0c\0\0\0\xc0"s + values,
          recent + R"([{"name":"transpose","configuration":{"order":[1,0]}},)" + bytes + "]}" +
              '\0' + values,
          recent +
              R"([{"name":"sharding_indexed","configuration":{"chunk_shape":[2,3],"codecs":[)" +
              bytes + R"(],"index_codecs":[)" + bytes + "]}}]}" + '\0' + values + index};
}

bool check_classic(std::string_view input) {
  const std::filesystem::path file = empty_folder() / "file.nc";
  write_input(file, input);
  return succeeds([&] { files::check_classic_length(file); });
}

// Two records of one float variable, which has one attribute.
Inputs classic_seeds() {
  std::string file = "CDF\1";
  for (const int word : {2, 10, 1, 1, 't' << 24, 0, 0, 0, 11, 1, 1,   'v' << 24, 1,
                         0, 12, 1, 1, 'a' << 24, 4, 1, 7, 5,  4, 100, 0,         0}) {
    for (int shift = 24; shift >= 0; shift -= 8) file += static_cast<char>(word >> shift);
  }
  return {file};
}

bool convert_time(std::string_view input) {
  constexpr std::array kCalendars{"standard", "noleap", "360_day", "julian", "all_leap"};
  const char* calendar = kCalendars.at(take_choice(input, kCalendars.size()));
  return succeeds([&] {
    const files::TimeUnits units(std::string(input), calendar);
    TARN_CHECK(std::isfinite(units.convert(1, {"days since 2000-01-01", calendar})));
  });
}

Inputs time_seeds() {
  return {"\0seconds since 1992-10-8 15:15:42.5 -6:00"s, "\2hours since 1-2-30T00:00Z",
          "\1months since 1999-12"};
}

}  // namespace

constinit const Target kSettings{"settings", read_settings, settings_seeds, 300};
constinit const Target kZarr{"zarr", read_zarr, zarr_seeds, 300};
constinit const Target kClassicHeaders{"netcdf-header", check_classic, classic_seeds, 300};
constinit const Target kTimeUnits{"time-units", convert_time, time_seeds, 10'000};

}  // namespace tarn::fuzz
