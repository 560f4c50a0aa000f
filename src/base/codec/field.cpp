#include "base/codec/field.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/codec/fit.hpp"
#include "base/codec/transpose.hpp"

namespace tarn::codec {
namespace {

constexpr int kLastAxis = kMaxRank - 1;
constexpr std::size_t kMaxLineLength = 512;
constexpr std::size_t kShortLine = 32;
constexpr std::size_t kShortestRun = 2048;

std::size_t divide_up(std::size_t a, std::size_t b) { return (a + b - 1) / b; }

// Moves axes of extent 1 to the front, so that the last axis is a real one.
Extents squeeze(Extents extents) {
  std::stable_partition(extents.begin(), extents.end(),
                        [](std::uint32_t extent) { return extent == 1; });
  return extents;
}

// The pieces of rows along which the last axis is predicted. kTileLines of them make a tile, which
// is transposed, so that vectors run across lines and each Rice group has one position of each.
struct Lines {
  std::size_t length = 0;
  std::vector<std::uint32_t> starts;

  std::span<const std::uint32_t> tile(std::size_t first) const {
    return std::span(starts).subspan(first, std::min(kTileLines, starts.size() - first));
  }
  std::size_t residuals_in(std::size_t lines) const {
    return divide_up(lines * length, kRiceUnit) * kRiceUnit;
  }
};

// For each row, by how much its residuals are larger for lying near the block's leading faces.
std::vector<std::uint16_t> excess_of_rows(const Extents& extents, const Predictors& predictors) {
  std::vector<std::uint16_t> rows{0};
  for (int axis = 0; axis < kLastAxis; ++axis) {
    const std::vector<std::uint8_t>& excess = predictors[axis].excess;
    std::vector<std::uint16_t> finer(rows.size() * extents[axis]);
    auto next = finer.begin();
    for (const std::uint16_t outer : rows) {
      for (std::size_t i = 0; i < extents[axis]; ++i) {
        *next++ = outer + (i < excess.size() ? excess[i] : 0);
      }
    }
    rows = std::move(finer);
  }
  return rows;
}

// Rows are sorted by their excess, so that a group's residuals are of like size.
Lines lines_of(const Extents& extents, const Predictors& predictors) {
  const std::vector<std::uint16_t> excess = excess_of_rows(extents, predictors);
  const std::size_t width = extents[kLastAxis];
  const std::size_t to_fill_a_tile = std::min(kTileLines / excess.size(), width / kShortLine);
  const std::size_t pieces = std::max(divide_up(width, kMaxLineLength), to_fill_a_tile);
  Lines lines{divide_up(width, pieces), std::vector<std::uint32_t>(excess.size() * pieces)};

  std::vector<std::uint32_t> next(*std::ranges::max_element(excess) + 1);
  for (const std::uint16_t row : excess) next[row] += pieces;
  std::exclusive_scan(next.begin(), next.end(), next.begin(), std::uint32_t{0});
  for (std::size_t row = 0; row < excess.size(); ++row) {
    // The last piece overlaps the one before, rather than being short.
    for (std::size_t piece = 0; piece < pieces; ++piece) {
      lines.starts[next[excess[row]]++] =
          row * width + std::min(piece * lines.length, width - lines.length);
    }
  }
  return lines;
}

Word median_of_sample(const Word* values, std::size_t count) {
  std::array<std::int64_t, 63> sample{};
  for (std::size_t i = 0; i < sample.size(); ++i) {
    sample[i] = as_signed(values[sample_index(i, count)]);
  }
  std::ranges::nth_element(sample, sample.begin() + sample.size() / 2);
  return sample[sample.size() / 2];
}

template <class Step>
void along(int axis, const Extents& extents, const Predictor& predictor, Word* values, Step step) {
  if (predictor.order == 0) return;
  const std::size_t width = stride_of(extents, axis);
  for (std::size_t at = 0; at < count_of(extents); at += extents[axis] * width) {
    step(predictor, values + at, extents[axis], width);
  }
}

// Adds `amount` to the values that no axis predicts: those at the start of a line, and of every
// other axis that has a predictor.
void shift_unpredicted(Word amount, const Extents& extents, const Predictors& predictors,
                       std::span<const std::uint32_t> starts, std::size_t length, Word* tile) {
  std::array<Word, kTileLines> amounts{};
  std::fill_n(amounts.begin(), starts.size(), amount);
  for (int axis = 0; axis < kLastAxis; ++axis) {
    if (predictors[axis].order == 0) continue;
    const auto stride = static_cast<std::uint32_t>(stride_of(extents, axis));
    for (std::size_t line = 0; line < starts.size(); ++line) {
      if (starts[line] % (stride * extents[axis]) >= stride) amounts[line] = 0;
    }
    if (amounts == std::array<Word, kTileLines>{}) return;
  }
  const std::size_t rows = predictors[kLastAxis].order == 0 ? length : 1;
  for (Word* row = tile; row < tile + rows * starts.size(); row += starts.size()) {
    for (std::size_t line = 0; line < starts.size(); ++line) row[line] += amounts[line];
  }
}

}  // namespace

Field encode_field(Word* values, const Extents& block_extents, const Predictors* predictors,
                   Workspace& workspace) {
  const Extents extents = squeeze(block_extents);
  Field field{.centre = median_of_sample(values, count_of(extents))};
  field.predictors = predictors != nullptr
                         ? *predictors
                         : fit_predictors(values, extents, field.centre, workspace);
  for (int axis = kLastAxis - 1; axis >= 0; --axis) {
    along(axis, extents, field.predictors[axis], values, to_residuals);
  }

  const Lines lines = lines_of(extents, field.predictors);
  const std::size_t tile_size = lines.residuals_in(kTileLines);
  Word* tile = workspace.take<Word>(tile_size);
  RiceWriter writer(divide_up(lines.starts.size(), kTileLines) * tile_size, workspace);
  for (std::size_t first = 0; first < lines.starts.size(); first += kTileLines) {
    const auto starts = lines.tile(first);
    gather_tile(values, starts, lines.length, tile);
    to_residuals(field.predictors[kLastAxis], tile, lines.length, starts.size());
    shift_unpredicted(-field.centre, extents, field.predictors, starts, lines.length, tile);
    std::fill(tile + starts.size() * lines.length, tile + lines.residuals_in(starts.size()), 0);
    writer.write(tile, lines.residuals_in(starts.size()));
  }
  field.residuals = writer.finish();
  return field;
}

bool decodes_in_place(const Extents& extents) {
  return squeeze(extents)[kLastAxis] % kWidestVector == 0;
}

bool decode_field(const Field& field, Arithmetic arithmetic, const Extents& block_extents,
                  Word* values, Workspace& workspace, FinishRun finish) {
  if (!std::ranges::all_of(field.predictors, &Predictor::is_valid)) return false;
  const Extents extents = squeeze(block_extents);
  const Lines lines = lines_of(extents, field.predictors);
  Word* tile = workspace.take<Word>(lines.residuals_in(kTileLines));
  RiceReader reader(field.residuals);
  for (std::size_t first = 0; first < lines.starts.size(); first += kTileLines) {
    const auto starts = lines.tile(first);
    if (!reader.read(tile, lines.residuals_in(starts.size()))) return false;
    shift_unpredicted(field.centre, extents, field.predictors, starts, lines.length, tile);
    // Lines lie too far apart for the processor to foresee, and a burst of requests would stall it.
    std::array<const Word*, kMaxLineLength> upcoming;
    for (std::size_t i = 0, line = 0, at = 0; i < lines.length; ++i, at += kTileLines) {
      if (at >= lines.length) at = 0, line = std::min(line + 1, starts.size() - 1);
      upcoming[i] = values + starts[line] + at;
    }
    from_residuals(arithmetic, field.predictors[kLastAxis], tile, lines.length, starts.size(),
                   upcoming.data());
    scatter_tile(tile, starts, lines.length, values);
  }
  for (int axis = 0; axis < kLastAxis - 1; ++axis) {
    along(axis, extents, field.predictors[axis], values,
          [&](const auto&... rest) { from_residuals(arithmetic, rest...); });
  }
  const std::size_t rows = extents[kLastAxis - 1], width = extents[kLastAxis];
  for (std::size_t first = 0, end = 0, all = count_of(extents); first < all; first = end) {
    for (; end < std::min(first + kShortestRun, all); end += rows * width)
      from_residuals(arithmetic, field.predictors[kLastAxis - 1], values + end, rows, width);
    finish(first, end - first);
  }
  return reader.finished();
}

}  // namespace tarn::codec
