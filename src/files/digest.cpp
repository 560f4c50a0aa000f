#include "files/digest.hpp"

#include <xxhash.h>

#include <cmath>

#include "files/meaning.hpp"
#include "files/units.hpp"

namespace tarn::files {
namespace {

constexpr const char* kDigestVersion = "1";
constexpr const char* kUnread = "unread";
enum DigestLine : std::uint8_t { kOfVersion, kOfExact, kOfRounded, kOfType, kOfUnits, kOfAxes };

// Equal numbers have equal hashes, whatever their types, and so have all NaNs.
std::uint64_t hash_at(Index place, Number number) {
  std::array<double, 2> parts = {NAN, 0};
  if (!std::isnan(number)) parts[0] = number == 0 ? 0 : static_cast<double>(number);
  if (std::isfinite(number) && number != parts[0])
    parts[1] = static_cast<double>(number - parts[0]);
  return XXH3_64bits_withSeed(parts.data(), sizeof parts, place);
}

// Empty if the field says nothing of that coordinate.
labels::Strings digest_in(const Field& field, const std::string& key, const std::string& name) {
  if (const auto kept = field.labels.find(name); kept != field.labels.end()) {
    const Variable& variable = kept->second.variable;
    Digest digest(variable.extents);
    digest.add(kept->second, Shape(variable.extents.size()));
    return digest.lines(variable);
  }
  const auto found = field.file_attributes.find(key);
  if (found == field.file_attributes.end()) return {};
  const auto* lines = std::get_if<labels::Strings>(&found->second);
  if (lines == nullptr || lines->size() < kOfAxes || lines->front() != kDigestVersion)
    fail("the attribute {} is damaged, or is from a newer Tarn", key);
  return *lines;
}

}  // namespace

void Digest::add(const Label& part, const Shape& first) {
  const Shape& extents = part.variable.extents;
  const Shape strides = dynamic::strides_of(extents_);
  const Index count = dynamic::count_of(extents);
  const Index length = extents.empty() ? 1 : extents.back();
  for (Index row = 0; row < count; row += length) {
    Index start = 0;
    for (Index axis = std::ssize(extents) - 1, rest = row; axis >= 0; rest /= extents[axis--])
      start += (first[axis] + rest % extents[axis]) * strides[axis];
    with_element_type(part.values.type, [&]<class T>(T) {
      for (Index k = 0; k < length; ++k) {
        if (part.text) {
          const std::string& line = (*part.text)[row + k];
          const std::size_t unpadded = line.find_last_not_of(' ') + 1;
          exact_ += XXH3_64bits_withSeed(line.data(), unpadded, start + k);
        } else {
          const T number = part.values.elements<T>()[row + k];
          exact_ += hash_at(start + k, number);
          rounded_ += hash_at(start + k, static_cast<float>(number));
        }
      }
    });
  }
}

labels::Strings Digest::lines(const Variable& described) const {
  labels::Strings lines = {kDigestVersion, fmt::format("{:016x}", exact_),
                           fmt::format("{:016x}", rounded_), std::string(name_of(described.type)),
                           labels::text_of(described.attributes, "units")};
  lines.insert(lines.end(), described.dimensions.begin(), described.dimensions.end());
  return lines;
}

labels::Strings digest_of_unread(const std::vector<std::string>& dimensions) {
  labels::Strings lines = {kDigestVersion, kUnread, kUnread, kUnread, ""};
  lines.insert(lines.end(), dimensions.begin(), dimensions.end());
  return lines;
}

void require_same_digests(const Field& one, const Field& other) {
  for (const auto& [key, value] : one.file_attributes) {
    if (!key.starts_with(kDigestPrefix)) continue;
    const std::string name = key.substr(kDigestPrefix.size());
    const labels::Strings a = digest_in(one, key, name);
    const labels::Strings b = digest_in(other, key, name);
    if (b.empty()) continue;
    if (a[kOfExact] == kUnread || b[kOfExact] == kUnread)
      fail("their coordinate \"{}\" can't be read, so they may be of different places", name);
    const auto axes_in = [](const labels::Strings& lines) {
      return fmt::format("{}", fmt::join(std::span(lines).subspan(kOfAxes), ", "));
    };
    require_same(name + " dimensions", axes_in(a), axes_in(b));
    if (!are_same_units(a[kOfUnits], b[kOfUnits]))
      require_same(name + " units", a[kOfUnits], b[kOfUnits]);
    // One file may hold as doubles what another holds as floats.
    const bool as_floats = a[kOfType] != b[kOfType] && a[kOfType].starts_with("float") &&
                           b[kOfType].starts_with("float");
    const DigestLine checksum = as_floats ? kOfRounded : kOfExact;
    if (a[checksum] != b[checksum])
      fail("they have different values of the coordinate \"{}\"", name);
  }
}

}  // namespace tarn::files
