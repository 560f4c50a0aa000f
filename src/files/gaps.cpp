#include "files/gaps.hpp"

#include "files/decoder.hpp"
#include "files/tiles.hpp"

namespace tarn::files {

Values with_gaps_settled(Values decoded, const Gaps& gaps, const std::string& name,
                         Readings::Fill chosen) {
  if (chosen == Readings::Fill::data || std::ranges::count(gaps, kGap) == 0) return decoded;
  if (chosen == Readings::Fill::missing && !is_float(decoded.type))
    decoded = converted(std::move(decoded), ElementType::float64);
  with_element_type(decoded.type, [&]<class T>(T) {
    auto* values = reinterpret_cast<T*>(decoded.bytes.data());
    for (std::size_t k = 0; k < gaps.size(); ++k) {
      if (gaps[k] != kGap || std::isnan(values[k])) continue;
      if (chosen == Readings::Fill::unknown) {
        fail(
            "a part of \"{}\" was never written, or its chunk is lost, and no fill value says that "
            "it is missing. Say so with --fill missing, or take it for {} with --fill data",
            name, values[k]);
      }
      values[k] = std::numeric_limits<T>::quiet_NaN();
    }
  });
  return decoded;
}

bool has_gaps(const Reader& reader, const Stored& variable) {
  const Shape one(variable.extents.size(), 1);
  return std::ranges::any_of(
      plan_tiles(variable.extents, one, variable.chunk, size_of(variable.type)).tiles,
      [&](const Region& tile) {
        return std::ranges::count(reader.gaps(variable, tile), kGap) > 0;
      });
}

}  // namespace tarn::files
