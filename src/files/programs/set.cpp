// tarn set

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>

#include "files/encoding.hpp"
#include "files/labels/stored.hpp"
#include "files/programs/commands.hpp"
#include "node/literal_arguments.hpp"
#include "tarn/files.hpp"

namespace tarn::files {
namespace {

using labels::fail;

struct SetArguments {
  std::string array;
  std::vector<std::string> assignments;
  std::vector<std::string> unset;
  std::string coordinate;
  std::vector<std::string> numbers;
  std::vector<std::string> text;
  std::vector<std::string> along;
};

// People type spaces around commas and equals signs.
std::string trimmed(const std::string& word) {
  return std::string(absl::StripAsciiWhitespace(word));
}

AttributeChanges changes_in(const SetArguments& given) {
  AttributeChanges changes;
  for (const std::string& key : given.unset) changes[key] = std::nullopt;
  for (const std::string& word : given.assignments) {
    const std::size_t split = word.find('=');
    const std::string key = trimmed(word.substr(0, split));
    if (key.empty() || split == std::string::npos)
      fail(R"("{}" is not of the form KEY=VALUE)", word);
    changes[key] = trimmed(word.substr(split + 1));
  }
  return changes;
}

// A fraction is rounded as anywhere, but whole numbers may be IDs.
void check_is_held(const std::string& word, double value) {
  const std::string digits = word.substr(std::min(word.find_first_not_of("+-0"), word.size() - 1));
  const bool is_whole = std::ranges::all_of(digits, absl::ascii_isdigit);
  if (is_whole && digits != fmt::format("{:.0f}", std::abs(value))) {
    fail(
        "{0} would be rounded, as the values are not all integers of 64 bits. If that is fine, "
        "write {0}.0",
        word);
  }
  if (std::isinf(value) && std::ranges::any_of(word, absl::ascii_isdigit))
    fail("{} is too large", word);
}

Coordinate coordinate_in(const SetArguments& given, const AttributeChanges& changes) {
  Coordinate coordinate{.dimensions = given.along, .text = given.text};
  bool are_integers = true;
  for (const std::string& word : given.numbers) {
    if (!absl::SimpleAtod(word, &coordinate.values.emplace_back()))
      fail(R"("{}" is not a number. For names, use --text)", word);
    are_integers &= absl::SimpleAtoi(word, &coordinate.integers.emplace_back());
  }
  if (!are_integers) {
    coordinate.integers.clear();
    for (std::size_t k = 0; k < given.numbers.size(); ++k)
      check_is_held(given.numbers[k], coordinate.values[k]);
  }
  if (given.numbers.empty() && std::ranges::all_of(given.text, &std::string::empty))
    fail("--text can't be empty");
  for (const auto& [key, value] : changes)
    if (value) coordinate.attributes[key] = *value;
  return coordinate;
}

void set_own_attributes(const std::string& name, const AttributeChanges& changes) {
  for (const auto& [key, value] : changes)
    if (value) check_can_be_set(key);
  if (const auto names = changes.find(labels::kDimensionsKey); names != changes.end()) {
    const Description array = describe(name);
    const std::vector<std::string> words =
        absl::StrSplit(names->second.value_or(""), ',', absl::SkipWhitespace());
    if (names->second && words.size() != array.extents.size())
      fail(R"("{}" has {} axes, so its dimensions need as many names)", name, array.extents.size());
  }
  set_attributes(name, changes);
}

void set(const SetArguments& given) {
  const AttributeChanges changes = changes_in(given);
  if (!given.numbers.empty() || !given.text.empty())
    return set_coordinate(given.array, given.coordinate, coordinate_in(given, changes));
  if (!given.along.empty()) fail("--along goes with --values or --text");
  if (changes.empty()) fail("nothing was given to set");
  if (given.coordinate.empty()) return set_own_attributes(given.array, changes);
  set_coordinate_attributes(given.array, given.coordinate, changes);
}

}  // namespace

void define_set(CLI::App& command) {
  const auto given = std::make_shared<SetArguments>();
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* about) {
    return command.add_option(name, list, about)
        ->delimiter(',')
        ->allow_extra_args(false)
        ->transform(trimmed);
  };
  command.description("Set an array's attributes, or one of its coordinates");
  command.add_option("array", given->array, "The array's name")->required();
  command.add_option("attributes", given->assignments, "Each as KEY=VALUE");
  add_list("--unset", given->unset, "Attributes to remove");
  auto* coordinate = command.add_option("--coordinate", given->coordinate,
                                        "Set this coordinate and its attributes, not the array's");
  coordinate->transform(trimmed)->check(node::refuse_empty);
  auto* numbers = add_list("--values", given->numbers, "Its numbers, with commas between");
  numbers->needs(coordinate);
  add_list("--text", given->text, "Its names, instead")->needs(coordinate)->excludes(numbers);
  add_list("--along", given->along, "Its dimensions [default: the one of its own name]");
  command.callback([given] { set(*given); });
}

}  // namespace tarn::files
