#include "files/limits.hpp"

#include <absl/strings/ascii.h>

namespace tarn::files {
namespace {

// The conventions want limits of the variable's own type, in stored units. Any other type hints at
// unpacked units. Text and JSON don't tell the type of whole numbers, and floats are of one kind
// whether they are stored or unpacked.
enum class Kind : std::uint8_t { own, untyped, integers, floats };

// The valid limits as they are written, each as one number of its own type.
struct Limits {
  std::optional<Values> least;
  std::optional<Values> most;
  Kind kind = Kind::own;

  explicit Limits(const Stored& variable) {
    for (const std::string_view name : kLimitAttributes) {
      const std::optional<Values> given = values_of(variable, name.data());
      if (!given) continue;
      if (given->size() != (name == "valid_range" ? 2 : 1))
        fail("the {} of \"{}\" has {} numbers", name, variable.name, given->size());
      if (name != "valid_max") least = Values::of(given->type, {given->numbers().front()});
      if (name != "valid_min") most = Values::of(given->type, {given->numbers().back()});
      const bool is_typed = variable.has_typed_limits &&
                            std::holds_alternative<Values>(variable.attributes.at(name.data()));
      kind = std::max(kind, is_float(variable.type)                          ? Kind::untyped
                            : is_float(given->type)                          ? Kind::floats
                            : !is_typed                                      ? Kind::untyped
                            : size_of(given->type) != size_of(variable.type) ? Kind::integers
                                                                             : Kind::own);
    }
  }

  Range range() const {
    Range range;
    if (least) range.least = least->numbers().front();
    if (most) range.most = most->numbers().front();
    return range;
  }
  template <class Test>
  bool all(Test test) const {
    return (!least || test(range().least)) && (!most || test(range().most));
  }
  bool fit(ElementType type) const {
    return all([&](Number limit) { return holds_exactly(type, limit); });
  }
  bool lie_within(const Range& other) const {
    return all([&](Number limit) { return !other.excludes(limit); });
  }
};

bool overlap(const Range& a, const Range& b) {
  return std::max(a.least, b.least) <= std::min(a.most, b.most);
}

// A value at a limit may have moved past it by half a step when it was packed.
Range widened(const Range& range, const Encoding& encoding, Number steps = 0.5L) {
  if (is_float(encoding.stored_type)) return range;
  const Number margin = steps * std::abs(encoding.scale.value_or(1));
  return {range.least - margin, range.most + margin};
}

// What the packing can give from a type.
Range reach_of(ElementType type, const Encoding& encoding) {
  const Range all = range_of(type);
  const auto [low, high] = std::minmax({encoding.unpacked(all.least), encoding.unpacked(all.most)});
  return widened({low, high}, encoding, 1);
}

void read_sign(const Variable& variable, const Limits& limits, Readings::Limits chosen,
               Encoding& encoding) {
  encoding.stored_type = variable.type;
  if (is_float(variable.type)) return;
  const auto as_signed = static_cast<ElementType>(static_cast<int>(variable.type) / 2 * 2);
  const auto as_unsigned = static_cast<ElementType>(static_cast<int>(as_signed) + 1);
  const std::string flag = absl::AsciiStrToLower(
      absl::StripAsciiWhitespace(labels::text_of(variable.attributes, "_Unsigned")));
  if (!flag.empty()) {
    if (flag != "true" && flag != "false")
      fail(R"(the _Unsigned of "{}" is "{}", not "true" or "false")", variable.name, flag);
    encoding.stored_type = flag == "true" ? as_unsigned : as_signed;
    return;
  }
  // The older way to say it: stored limits that only the unsigned type can reach.
  const Range given = limits.range();
  if (variable.type == as_unsigned || !limits.most || (!limits.least && size_of(as_signed) > 1) ||
      given.most <= range_of(as_signed).most || !limits.fit(as_unsigned))
    return;
  const bool is_open = chosen == Readings::Limits::unknown;
  if (encoding.is_packed() &&
      (chosen == Readings::Limits::unpacked || (is_open && limits.kind == Kind::floats)))
    return;
  encoding.stored_type = as_unsigned;
  const bool span_the_type = given.most >= range_of(as_unsigned).most - (kMostCodes - 1) &&
                             !limits.lie_within(reach_of(as_signed, encoding));
  if (encoding.is_packed() && is_open && limits.kind != Kind::own && !span_the_type)
    encoding.range_if_signed = widened(given, encoding);
}

}  // namespace

void read_limits(const Stored& variable, Readings::Limits chosen, Encoding& encoding) {
  const Limits limits(variable);
  read_sign(variable, limits, chosen, encoding);
  Range stored;
  if (limits.least)
    stored.least = std::ranges::min(encoding.as_stored(*limits.least, variable.type));
  if (limits.most) stored.most = std::ranges::max(encoding.as_stored(*limits.most, variable.type));
  const bool has_floats = is_float(variable.type);
  const bool has_one_unit = encoding.scale.value_or(1) == 1 && encoding.offset.value_or(0) == 0;
  const bool are_stored = !encoding.is_packed() || (has_floats && has_one_unit) ||
                          (limits.kind == Kind::own && chosen != Readings::Limits::unpacked);
  const Range given =
      are_stored || has_floats || limits.kind == Kind::own ? stored : limits.range();
  if (stored.least > stored.most && given.least > given.most)
    fail("the valid range of \"{}\" is empty, so every value would be missing", variable.name);
  if (are_stored) {
    encoding.stored_range = stored;
    return;
  }

  const Range unpacked = widened(given, encoding);
  const Range reach = reach_of(encoding.stored_type, encoding);
  const bool can_be_unpacked = chosen != Readings::Limits::stored && overlap(unpacked, reach);
  const bool fit = has_floats || limits.fit(encoding.stored_type) || limits.fit(variable.type);
  const bool can_be_stored = chosen != Readings::Limits::unpacked &&
                             overlap(stored, range_of(encoding.stored_type)) &&
                             (fit || chosen == Readings::Limits::stored ||
                              (!can_be_unpacked && limits.kind != Kind::floats));
  if (!can_be_stored && !can_be_unpacked)
    fail("the valid range of \"{}\" holds no value that its packing can", variable.name);
  if (can_be_stored) encoding.stored_range = stored;
  if (can_be_unpacked) encoding.unpacked_range = unpacked;
  if (!can_be_stored || !can_be_unpacked) return;

  // Formats without unsigned types have to give such a variable's limits in a wider one.
  if (limits.kind == Kind::untyped ||
      (limits.kind == Kind::integers && encoding.stored_type > variable.type)) {
    encoding.ranges = Encoding::Ranges::likely_stored;
  } else if (!limits.lie_within(reach)) {
    encoding.ranges = Encoding::Ranges::either;
  } else {
    encoding.ranges = Encoding::Ranges::likely_unpacked;
  }
  encoding.has_untyped_limits = limits.kind == Kind::untyped;
  encoding.has_float_limits = limits.kind == Kind::floats;
  if (const auto flags = variable.attributes.find("flag_values");
      flags != variable.attributes.end() && std::holds_alternative<Values>(flags->second))
    encoding.flags = encoding.as_stored(std::get<Values>(flags->second), variable.type);
}

}  // namespace tarn::files
