// A batch of assignments to one block. Each has the row-major position of the iteration that made
// it, and the latest iteration's wins. Within an iteration, the last does.
#pragma once

#include <span>
#include <vector>

#include "worker/workspace/array.hpp"

namespace tarn::workspace {

// Runs of evenly spaced elements, by consecutive iterations. Each run begins one element after the
// one before it, as neighbouring columns do. Its values are given run after run.
struct Sheet {
  std::uint32_t offset = 0;
  std::uint32_t stride = 1;
  std::uint32_t length = 0;
  std::uint32_t runs = 1;
  Index iteration = 0;  // Of the first run.
  TARN_FIELDS(offset, stride, length, runs, iteration)

  std::size_t size() const { return std::size_t{length} * runs; }
};

// An iteration's assignments to an array are all single, or all in sheets.
struct Assignments {
  static constexpr std::size_t kSingleBytes = sizeof(std::uint32_t) + sizeof(Bits) + sizeof(Index);

  std::vector<std::uint32_t> offsets;
  std::vector<Bits> values;
  std::vector<Index> iterations;
  std::vector<Sheet> sheets{};
  std::vector<std::byte> sheet_values{};
  TARN_FIELDS(offsets, values, iterations, sheets, sheet_values)

  bool empty() const { return offsets.empty() && sheets.empty(); }
  std::size_t count(const OpenArray& array) const {
    return offsets.size() + sheet_values.size() / array.element_size;
  }
  std::size_t bytes() const {
    return offsets.size() * kSingleBytes + sheets.size() * sizeof(Sheet) + sheet_values.size();
  }
  // Whether they lie within a block of this array.
  bool fit(const OpenArray& array) const;

  // `run` is a sheet of one.
  void add(const Sheet& run, Bytes run_values);

  // Calls `visit(offset, value, iteration)` for each, in order.
  template <class Visit>
  void for_each(const OpenArray& array, Visit visit) const {
    for (std::size_t k = 0; k < offsets.size(); ++k) visit(offsets[k], values[k], iterations[k]);
    const std::byte* next = sheet_values.data();
    for (const Sheet& sheet : sheets)
      for (std::uint32_t run = 0; run < sheet.runs; ++run)
        for (std::uint32_t k = 0; k < sheet.length; ++k, next += array.element_size)
          visit(sheet.offset + run + k * sheet.stride, array.load(next, 0), sheet.iteration + run);
  }
  // Sets the marks of the elements that they assign.
  void mark(detail::Mark* marks) const;
};

// Stores the winners in a block. The batches have only sheets.
void store_sheets(const OpenArray& array, std::span<const Assignments> batches, std::byte* block);

}  // namespace tarn::workspace
