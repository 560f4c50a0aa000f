#include "files/decoder.hpp"

namespace tarn::files {
namespace {

constexpr std::size_t kMostEvidence = 1024;

// Calls `convert(stored elements, results)`.
template <class Convert>
Values as_floats(const Values& stored, ElementType type, const Convert& convert) {
  Values decoded = Values::zeros(type, static_cast<Index>(stored.size()));
  with_element_type(stored.type, [&]<class T>(T) {
    if (type == ElementType::float32) {
      convert(stored.elements<T>(), reinterpret_cast<float*>(decoded.bytes.data()));
    } else {
      convert(stored.elements<T>(), reinterpret_cast<double*>(decoded.bytes.data()));
    }
  });
  return decoded;
}

[[noreturn]] void inexact(Number number, ElementType type) {
  fail(
      "it holds {:.21}, but must become {}, which would round that. Rewrite the variable in "
      "that type, or without missing values. Among times, --fill data keeps NaT as the least int64",
      number, name_of(type));
}

void add_evidence(std::set<Number>& values, Number value) {
  if (values.size() < kMostEvidence) values.insert(value);
}

}  // namespace

Variable Decoder::describe(const Stored& variable) const {
  TypedAttributes attributes = without_encoding(variable.attributes);
  // These are values of the variable, so they must change as its values do.
  for (const std::string_view name : {"flag_values", "flag_masks", "actual_range"}) {
    const auto found = attributes.find(name.data());
    Values* values = found == attributes.end() ? nullptr : std::get_if<Values>(&found->second);
    if (values == nullptr || is_float(values->type) || is_float(variable.type)) continue;
    // The conventions give an actual_range unpacked, and so in the type of the packing.
    const bool is_stored = name != "actual_range" || values->type == variable.type;
    if (encoding_.is_packed() && !is_stored) continue;
    const std::vector<Number> numbers = encoding_.as_stored(*values, variable.type);
    const auto fits = [&](Number number) { return holds_exactly(encoding_.stored_type, number); };
    if (!std::ranges::all_of(numbers, fits)) continue;
    if (encoding_.stored_type != variable.type)
      *values = Values::of(encoding_.stored_type, numbers);
    if (encoding_.is_packed() && name != "flag_masks") {
      *values = as_floats(Values::of(encoding_.stored_type, numbers), encoding_.type,
                          [&](auto stored, auto* decoded) { unpack(stored, decoded); });
    }
  }
  return {Path(variable.name).filename(), encoding_.type, variable.dimensions, variable.extents,
          std::move(attributes)};
}

template <class Raw, class Decoded>
void Decoder::unpack(std::span<const Raw> stored, Decoded* decoded) const {
  const std::size_t count = stored.size();
  std::ranges::transform(stored, decoded, [](Raw value) { return static_cast<Decoded>(value); });
  // Two roundings, in the decoded type, as in xarray.
  if (const auto scale = static_cast<Decoded>(encoding_.scale.value_or(1)); encoding_.scale)
    for (std::size_t k = 0; k < count; ++k) decoded[k] *= scale;
  if (const auto offset = static_cast<Decoded>(encoding_.offset.value_or(0)); encoding_.offset)
    for (std::size_t k = 0; k < count; ++k) decoded[k] += offset;
}

void Decoder::ask_about(Number stored) const {
  fail(
      "the valid range of \"{}\" may be in stored or in unpacked units, and the two readings "
      "differ "
      "for the value {:g} (stored as {}). Say which with --limits stored or --limits unpacked",
      name_, encoding_.unpacked(stored), stored);
}

template <class Raw, class Decoded>
void Decoder::weigh_limits(std::span<const Raw> stored, const Decoded* decoded) const {
  const std::lock_guard lock(evidence_->mutex);
  for (std::size_t k = 0; k < stored.size(); ++k) {
    if (std::isnan(decoded[k]) || (k > 0 && stored[k] == stored[k - 1])) continue;
    if constexpr (std::is_integral_v<Raw>) {
      if (const Number other = static_cast<std::make_signed_t<Raw>>(stored[k]);
          encoding_.range_if_signed && other < 0 &&
          !encoding_.range_if_signed->excludes(encoding_.unpacked(other)))
        ask_about(other);
    }
    if (encoding_.ranges == Encoding::Ranges::settled) continue;
    const bool as_stored = !encoding_.stored_range.excludes(stored[k]);
    if (as_stored && encoding_.has_untyped_limits) continue;
    if (as_stored) add_evidence(evidence_->within_stored, stored[k]);
    if (as_stored != encoding_.unpacked_range.excludes(decoded[k])) continue;
    if (encoding_.ranges == Encoding::Ranges::either) ask_about(stored[k]);
    // No value is blanked on a guess.
    if (encoding_.has_untyped_limits) {
      if (encoding_.is_flag(stored[k])) continue;
      ask_about(stored[k]);
    }
    if (!as_stored) add_evidence(evidence_->only_within_unpacked, stored[k]);
    evidence_->disputed = stored[k];
  }
}

Decoder::Evidence Decoder::evidence() const {
  const std::lock_guard lock(evidence_->mutex);
  return {evidence_->within_stored, evidence_->only_within_unpacked, evidence_->disputed};
}

void Decoder::weigh(const Evidence& more) const {
  const std::lock_guard lock(evidence_->mutex);
  for (const Number value : more.within_stored) add_evidence(evidence_->within_stored, value);
  for (const Number value : more.only_within_unpacked)
    add_evidence(evidence_->only_within_unpacked, value);
  if (more.disputed) evidence_->disputed = more.disputed;
}

// Stored limits shut out a few codes, such as those for land. Unpacked ones, taken as stored, would
// shut out more values than they let in.
void Decoder::check_whole() const {
  const bool is_stored = encoding_.ranges == Encoding::Ranges::likely_stored;
  const std::lock_guard lock(evidence_->mutex);
  const std::set<Number>& beyond = evidence_->only_within_unpacked;
  const std::size_t within = evidence_->within_stored.size();
  // A day with little or no data may have more codes than other values. Codes are few, and close.
  constexpr Number kWidestCodes = 255;
  const auto is_likely_code = [&](Number value) {
    const Range& limits = encoding_.stored_range;
    const Range all = range_of(encoding_.stored_type);
    return encoding_.is_flag(value) ||
           Range{all.least + kMostCodes, all.most - kMostCodes}.excludes(value) ||
           !Range{limits.least - kWidestCodes, limits.most + kWidestCodes}.excludes(value);
  };
  // Floats are the usual way to give unpacked limits, so it takes more than a field that is even.
  const auto are_only_codes = [&] {
    return encoding_.has_float_limits ? std::ranges::all_of(beyond, is_likely_code)
                                      : *beyond.rbegin() - *beyond.begin() <= kWidestCodes;
  };
  const bool may_be_codes = !is_stored && !beyond.empty() && beyond.size() <= kMostCodes &&
                            (within > 0 || are_only_codes());
  const bool look_stored =
      may_be_codes || (beyond.size() <= within && beyond.size() < kMostEvidence);
  if (evidence_->disputed && look_stored != is_stored) ask_about(*evidence_->disputed);
}

template <class Raw, class Decoded>
void Decoder::mask(std::span<const Raw> stored, Decoded* decoded) const {
  constexpr Decoded kNan = std::numeric_limits<Decoded>::quiet_NaN();
  const std::size_t count = stored.size();
  for (const Number number : encoding_.missing) {
    const auto missing = static_cast<Raw>(number);
    for (std::size_t k = 0; k < count; ++k) decoded[k] = stored[k] == missing ? kNan : decoded[k];
  }
  const auto mask_outside = [&](const Range range, const auto* values) {
    if (!range.is_bounded()) return;
    for (std::size_t k = 0; k < count; ++k)
      if (range.excludes(values[k])) decoded[k] = kNan;
  };
  if (encoding_.doubts_limits()) weigh_limits(stored, decoded);
  if (encoding_.ranges != Encoding::Ranges::likely_unpacked)
    mask_outside(encoding_.stored_range, stored.data());
  if (encoding_.ranges != Encoding::Ranges::likely_stored)
    mask_outside(encoding_.unpacked_range, decoded);
  if (std::is_integral_v<Raw> && sizeof(Raw) == 8 && encoding_.scale.value_or(1) == 1 &&
      encoding_.offset.value_or(0) == 0) {
    for (std::size_t k = 0; k < count; ++k)
      if (!std::isnan(decoded[k]) && !can_hold<Decoded>(stored[k]))
        inexact(stored[k], encoding_.type);
  }
}

Values Decoder::decode(Values stored, const Region& region) const {
  if (!written_) return decode(std::move(stored));
  const Region written = dynamic::intersection(region, dynamic::whole(*written_));
  const Values missing = Values::of(encoding_.type, {std::numeric_limits<Number>::quiet_NaN()});
  Values all = Values::zeros(encoding_.type, dynamic::count_of(region.extents));
  if (all.bytes.empty()) return all;
  dynamic::copy_shared(missing.bytes.data(), region, Shape(region.extents.size()), all.bytes.data(),
                       region, size_of(all.type));
  Values part = Values::zeros(stored.type, dynamic::count_of(written.extents));
  if (part.bytes.empty()) return all;
  dynamic::copy_shared(stored.bytes.data(), region, dynamic::strides_of(region.extents),
                       part.bytes.data(), written, size_of(part.type));
  dynamic::copy_shared(decode(std::move(part)).bytes.data(), written,
                       dynamic::strides_of(written.extents), all.bytes.data(), region,
                       size_of(all.type));
  return all;
}

Values Decoder::decode(Values stored) const {
  stored.type = encoding_.stored_type;
  if (const std::optional<Number> fill = encoding_.ambiguous_fill) {
    const bool is_present = with_element_type(stored.type, [&]<class T>(T) {
      return std::ranges::count(stored.elements<T>(), static_cast<T>(*fill)) > 0;
    });
    if (is_present) {
      fail(
          "\"{}\" holds {}, which is what fills cells that were never written, but no _FillValue "
          "says that it is missing. Say which it is with --fill missing or --fill data",
          name_, labels::text_of(Values::of(stored.type, {*fill})));
    }
  }
  if (!is_float(encoding_.type)) return stored;
  return as_floats(stored, encoding_.type, [&](auto raw, auto* decoded) {
    unpack(raw, decoded);
    mask(raw, decoded);
  });
}

Values converted(Values values, ElementType type) {
  if (values.type == type) return values;
  Values result = Values::zeros(type, static_cast<Index>(values.size()));
  with_element_type(values.type, [&]<class From>(From) {
    with_element_type(type, [&]<class To>(To) {
      std::ranges::transform(values.elements<From>(), reinterpret_cast<To*>(result.bytes.data()),
                             [&](From value) {
                               if (!can_hold<To>(value)) inexact(value, type);
                               return static_cast<To>(value);
                             });
    });
  });
  return result;
}

}  // namespace tarn::files
