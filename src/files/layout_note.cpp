#include "files/layout_note.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "caller/library/default_layout.hpp"

namespace tarn::files {
namespace {

// In the order of Distribution.
constexpr std::array kDistributions = {"block", "block_cyclic", "cyclic"};

}  // namespace

std::string layout_note(const dynamic::Array& array) {
  const Distribution distribution =
      array.visit([](const auto& typed) { return typed.domain().distribution(); });
  if (distribution == Distribution::block &&
      dynamic::widened(array.block(), 1) ==
          library::default_block(array.rank(), dynamic::widened(array.extents(), 1)))
    return {};
  return fmt::format("{} {}", kDistributions.at(static_cast<std::size_t>(distribution)),
                     fmt::join(array.block(), " "));
}

dynamic::Array create_as_noted(const std::string& name, const Variable& variable,
                               const Attributes& attributes, const std::string& note) {
  const std::vector<std::string> words = absl::StrSplit(note, ' ');
  if (words.size() != 1 + variable.extents.size())
    return dynamic::Array::create(name, variable.type, variable.extents, attributes);
  const auto* distribution = std::ranges::find(kDistributions, words.front());
  bool is_sound = distribution != kDistributions.end();
  Shape block(variable.extents.size());
  for (std::size_t axis = 0; axis < block.size(); ++axis)
    is_sound &= absl::SimpleAtoi(words[axis + 1], &block[axis]) && block[axis] > 0;
  if (!is_sound) fail(R"(its {} is "{}", which is not a layout)", kLayoutKey, note);
  return dynamic::Array::create(name, variable.type, variable.extents, attributes,
                                static_cast<Distribution>(distribution - kDistributions.begin()),
                                block);
}

}  // namespace tarn::files
