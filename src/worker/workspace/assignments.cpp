#include "worker/workspace/assignments.hpp"

#include <algorithm>

#include "worker/workspace/line.hpp"

namespace tarn::workspace {
namespace {

constexpr Index kLatestIteration = Index{1} << 62;

// Whether to go through a sheet across its runs, where its elements lie next to each other.
bool goes_across(const Sheet& sheet) {
  return sheet.runs > 1 && (sheet.runs <= sheet.stride || sheet.length == 1);
}

}  // namespace

bool Assignments::fit(const OpenArray& array) const {
  const std::size_t elements = array.shape.elements();
  std::size_t in_sheets = 0;
  for (const Sheet& sheet : sheets) {
    if (sheet.length == 0 || sheet.runs == 0 || sheet.stride == 0 || sheet.length > elements ||
        sheet.offset + std::size_t{sheet.length - 1} * sheet.stride + sheet.runs > elements ||
        sheet.iteration < 0 || sheet.iteration > kLatestIteration ||
        (in_sheets += sheet.size()) > sheet_values.size())
      return false;
  }
  return sheet_values.size() == in_sheets * array.element_size && values.size() == offsets.size() &&
         iterations.size() == offsets.size() &&
         (offsets.empty() || std::ranges::max(offsets) < elements);
}

// A run joins only the last sheet. So the order of sheets' first iterations, and then their order
// here, is one in which they may be stored.
void Assignments::add(const Sheet& run, Bytes run_values) {
  sheet_values.insert(sheet_values.end(), run_values.begin(), run_values.end());
  if (!sheets.empty()) {
    Sheet& last = sheets.back();
    if (run.offset == last.offset + last.runs && run.iteration == last.iteration + last.runs &&
        run.stride == last.stride && run.length == last.length) {
      ++last.runs;
      return;
    }
  }
  sheets.push_back(run);
}

void Assignments::mark(detail::Mark* marks) const {
  for (const std::uint32_t offset : offsets) marks[offset] = detail::Mark::kWritten;
  for (const Sheet& sheet : sheets) {
    const bool is_solid = sheet.stride == 1;
    const std::size_t width = sheet.runs + (is_solid ? sheet.length - 1 : 0);
    for (std::size_t k = 0; k < (is_solid ? 1 : sheet.length); ++k)
      std::fill_n(marks + sheet.offset + k * sheet.stride, width, detail::Mark::kWritten);
  }
}

void store_sheets(const OpenArray& array, std::span<const Assignments> batches, std::byte* block) {
  const std::size_t size = array.element_size;
  std::vector<std::pair<const Sheet*, const std::byte*>> all;
  for (const Assignments& batch : batches) {
    TARN_CHECK(batch.offsets.empty());
    const std::byte* values = batch.sheet_values.data();
    for (const Sheet& sheet : batch.sheets)
      all.emplace_back(&sheet, std::exchange(values, values + sheet.size() * size));
  }
  std::ranges::stable_sort(all, {}, [](const auto& entry) { return entry.first->iteration; });
  for (const auto& [sheet, values] : all) {
    std::byte* first = block + sheet->offset * size;
    if (goes_across(*sheet)) {
      for (std::size_t k = 0; k < sheet->length; ++k)
        copy_elements(array, values + k * size, sheet->length, first + k * sheet->stride * size, 1,
                      sheet->runs);
    } else {
      for (std::size_t run = 0; run < sheet->runs; ++run)
        copy_elements(array, values + run * sheet->length * size, 1, first + run * size,
                      sheet->stride, sheet->length);
    }
  }
}

}  // namespace tarn::workspace
