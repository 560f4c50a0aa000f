// tarn stats and tarn ls

#include <fmt/chrono.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "caller/dynamic/loops.hpp"
#include "files/labels/stored.hpp"
#include "files/programs/commands.hpp"
#include "files/programs/printable.hpp"
#include "tarn/files.hpp"

namespace tarn::files {
namespace {

using labels::Number;

struct Arguments {
  std::string name;
  bool json = false;
  bool deleted = false;
  bool is_long = false;
};

std::string number_text(Number number, ElementType type) {
  return labels::text_of(
      labels::Values::of(std::isnan(number) ? ElementType::float64 : type, {number}));
}

// JSON has no NaN or infinity, but readers take a number that is too large for infinity.
std::string json_text(Number number, ElementType type) {
  if (std::isnan(number)) return "null";
  if (std::isinf(number)) return number > 0 ? "1e999" : "-1e999";
  return number_text(number, labels::is_float(type) ? ElementType::float64 : type);
}

std::string units_of(const Description& array) {
  const auto found = array.attributes.find("units");
  return found == array.attributes.end() ? "" : printable(found->second);
}

std::string time_of_removal(const Description& array) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(array.deleted_at));
}

void print_statistics(const Arguments& given) {
  const auto [record, handle] = library::open(given.name);
  const Description array = library::description_of(record);
  const Statistics found = dynamic::statistics({handle, record.type});
  if (given.json) {
    fmt::print(R"({{"shape": [{}], "type": "{}", "count": {}, "min": {}, "max": {}, "mean": {}}})"
               "\n",
               fmt::join(array.extents, ", "), name_of(array.type), found.count,
               json_text(found.min, array.type), json_text(found.max, array.type),
               json_text(found.mean, ElementType::float64));
    return;
  }
  fmt::print("shape    {} ({})\ntype     {}\n", fmt::join(array.extents, "x"),
             printable(fmt::to_string(fmt::join(labels::dimensions_of(array), ", "))),
             name_of(array.type));
  if (!units_of(array).empty()) fmt::print("units    {}\n", units_of(array));
  fmt::print("count    {}\nmissing  {}\nmin      {}\nmax      {}\nmean     {}\n", found.count,
             dynamic::count_of(array.extents) - found.count, number_text(found.min, array.type),
             number_text(found.max, array.type), found.mean);
}

// Of one copy, uncompressed, as a quota counts it.
std::uint64_t bytes_in(const Description& array) {
  return dynamic::count_of(array.extents) * size_of(array.type);
}

void print_as_json(const std::vector<Description>& arrays) {
  auto listing = nlohmann::ordered_json::array();
  for (Description array : arrays) {
    const std::vector<std::string> dimensions = labels::dimensions_of(array);
    array.attributes.erase(labels::kDimensionsKey);
    array.attributes.erase(labels::kFieldKey);
    listing.push_back({{"name", array.name},
                       {"type", name_of(array.type)},
                       {"shape", array.extents},
                       {"bytes", bytes_in(array)},
                       {"owner", array.owner},
                       {"dimensions", dimensions},
                       {"attributes", array.attributes}});
    if (array.may_be_longer) listing.back()["may_be_longer"] = true;
    if (array.in_doubt) listing.back()["in_doubt"] = true;
    if (array.is_tag) listing.back()["is_tag"] = true;
    if (array.deleted_at != 0) listing.back()["deleted_at"] = time_of_removal(array);
  }
  fmt::print("{}\n", listing.dump(2, ' ', true, nlohmann::json::error_handler_t::replace));
}

void print_list(const Arguments& given) {
  std::vector<Description> arrays = given.deleted ? list_deleted(given.name) : list(given.name);
  if (given.name.empty())
    std::erase_if(arrays, [](const auto& array) { return labels::is_stored_field(array.name); });
  if (given.json) return print_as_json(arrays);
  std::size_t width = 0;
  for (const Description& array : arrays) width = std::max(width, printable(array.name).size());
  for (const Description& array : arrays) {
    const std::string units = units_of(array);
    if (given.is_long)
      fmt::print("{:12} {:>16}  ", array.owner.empty() ? "-" : array.owner, bytes_in(array));
    fmt::print(
        "{:{}}  {:7}  {}{}{}{}{}{}{}\n", printable(array.name), width, name_of(array.type),
        fmt::join(array.extents, "x"), units.empty() ? "" : "  ", units,
        array.is_tag ? "  (tag)" : "",
        array.deleted_at != 0 ? "  removed " + time_of_removal(array) : "",
        array.may_be_longer ? "  (may be longer: nodes that were extending it don't answer)" : "",
        array.in_doubt ? "  (in doubt after a loss: see `tarn accept`)" : "");
  }
}

}  // namespace

void define_stats(CLI::App& command) {
  const auto given = std::make_shared<Arguments>();
  command.description("Show an array's count, minimum, maximum and mean, skipping missing values");
  command.add_option("array", given->name, "The array's name")->required();
  command.add_flag("--json", given->json, "Print JSON");
  command.callback([given] { print_statistics(*given); });
}

void define_ls(CLI::App& command) {
  const auto given = std::make_shared<Arguments>();
  command.description("List arrays");
  command.add_option("prefix", given->name, "Only those whose names start with this");
  command.add_flag("--json", given->json, "Print JSON, with dimensions and attributes");
  command.add_flag("-l,--long", given->is_long, "Begin with each one's owner and bytes");
  command.add_flag("--deleted", given->deleted,
                   "List what `tarn undelete` could bring back, the oldest first");
  command.callback([given] { print_list(*given); });
}

}  // namespace tarn::files
