#include "base/codec/codec.hpp"

#include <algorithm>
#include <cmath>
#include <variant>

#include "base/codec/field.hpp"
#include "base/codec/lattice.hpp"
#include "base/codec/mask.hpp"
#include "base/codec/scale.hpp"
#include "base/exact/own_arithmetic.hpp"

namespace tarn::codec {
namespace {

constexpr std::uint8_t kVersion = 3;
constexpr std::uint8_t kOldestVersion = 2;  // It differs only in its Arithmetic.

// Blocks are alike if their sizes are within this fraction of each other.
constexpr double kAlike = 0.015;
// A block that comes out this much larger than expected is encoded again, with a fit of its own.
constexpr double kMisfit = 0.06;
constexpr std::size_t kMostBlocksToAFit = 32;

// The headers of a predicted block would take most of one this small.
constexpr std::size_t kMaxAlwaysRawBytes = 512;

struct Raw {
  Buffer values;
  TARN_FIELDS(values)
};

struct Constant {
  Buffer element;
  TARN_FIELDS(element)
};

struct NearLattice {
  Lattice lattice;
  Field offsets;
  TARN_FIELDS(lattice, offsets)
};

// The stages, in the order of encoding.
struct Predicted {
  std::optional<Mask> mask;
  Scale scale;
  Buffer tails;
  std::optional<NearLattice> near;
  Field field;
  TARN_FIELDS(mask, scale, tails, near, field)
};

struct Block {
  std::uint8_t version = kVersion;
  BlockShape shape;
  std::variant<Raw, Constant, Predicted> contents;
  TARN_FIELDS(version, shape, contents)
};

Buffer blob_of(const Payload& pieces) {
  return flatten_into(MutableBuffer::for_transfer(tarn::size_of(pieces)), pieces);
}

bool is_constant(Bytes values, std::size_t element_size) {
  return std::memcmp(values.data(), values.data() + element_size, values.size() - element_size) ==
         0;
}

// Whether, in a sample, the top bits of neighbours along every axis are as unlike as random ones,
// and the lowest bit is in use.
template <class Bits>
bool looks_random(const BlockShape& shape, Bytes values) {
  constexpr int kPairs = 128;
  constexpr int kWidth = 8 * sizeof(Bits);
  Word any_bits = 0;
  for (int axis = 0; axis < kMaxRank; ++axis) {
    if (shape.extents[axis] == 1) continue;
    const std::size_t stride = stride_of(shape.extents, axis);
    int alike = 0;
    for (int pair = 0; pair < kPairs; ++pair) {
      const std::size_t at = sample_index(pair, shape.elements() - stride);
      const Word first = load<Bits>(values.data(), at);
      const Word difference = first - load<Bits>(values.data(), at + stride);
      alike += std::min(std::countl_zero(zigzag(difference << (64 - kWidth))), kWidth);
      any_bits |= first;
    }
    if (2 * alike > 3 * kPairs) return false;  // Random pairs average one leading zero.
  }
  return (any_bits & 1) != 0;
}

bool is_worth_predicting(const BlockShape& shape, Bytes values) {
  return values.size() > kMaxAlwaysRawBytes && !with_element_type(shape.type, [&]<class T>(T) {
           return looks_random<BitsOf<T>>(shape, values);
         });
}

// With `known` predictors, nothing is fitted and no lattice is looked for.
Predicted encode_numbers(const BlockShape& shape, Bytes values, const Survey& found,
                         const Predictors* known, Workspace& workspace) {
  Predicted block;
  Word* integers = workspace.take<Word>(shape.elements());
  block.scale = choose_scale(shape.type, values, found);
  to_integers(shape.type, block.scale, values, integers);
  block.tails = cut_tails(shape.type, block.scale, values, workspace);

  const std::span all(integers, shape.elements());
  if (const auto lattice = known == nullptr ? find_lattice(all) : std::nullopt) {
    Word* offsets = workspace.take<Word>(all.size());
    to_points(*lattice, all, offsets);
    block.near = {*lattice, encode_field(offsets, shape.extents, nullptr, workspace)};
  }
  block.field = encode_field(integers, shape.extents, known, workspace);
  return block;
}

// What one block teaches about those like it.
struct Method {
  Scale scale;
  Predictors predictors;
};

struct Prediction {
  Buffer encoded;
  std::optional<Method> method;  // If the block needed no mask and no lattice.
};

Prediction finish_unmasked(const BlockShape& shape, const Predicted& block) {
  Prediction prediction{blob_of(wire::encode(Block{kVersion, shape, block}))};
  if (!block.near) prediction.method = {block.scale, block.field.predictors};
  return prediction;
}

// Reads the block only once, but is empty unless the method's scale suits it.
std::optional<Prediction> predict_in_scale(const BlockShape& shape, Bytes values,
                                           const Method& method) {
  Workspace workspace;
  Word* integers = workspace.take<Word>(shape.elements());
  if (!to_integers_if_exact(shape.type, method.scale, values, integers)) return std::nullopt;
  return finish_unmasked(
      shape, {.scale = method.scale,
              .field = encode_field(integers, shape.extents, &method.predictors, workspace)});
}

Prediction predict(const BlockShape& shape, Bytes values, const Method* known) {
  const exact::OwnArithmetic own_arithmetic;  // Predictions must round alike everywhere.
  if (known != nullptr) {
    if (auto prediction = predict_in_scale(shape, values, *known)) return std::move(*prediction);
  }
  Workspace workspace;
  const Survey found = survey(shape.type, values);
  const auto masked = choose_masked_value(shape.type, values, found);
  if (!masked) {
    const Predictors* predictors = known != nullptr ? &known->predictors : nullptr;
    return finish_unmasked(shape, encode_numbers(shape, values, found, predictors, workspace));
  }
  Payload best;
  for (const auto& [mask, rest] : take_mask(shape, values, *masked, workspace)) {
    Predicted block = encode_numbers(rest.shape, rest.values, survey(shape.type, rest.values),
                                     nullptr, workspace);
    block.mask = mask;
    Payload pieces = wire::encode(Block{kVersion, shape, block});
    if (best.empty() || tarn::size_of(pieces) < tarn::size_of(best)) best = std::move(pieces);
  }
  return {blob_of(best)};
}

bool decode_numbers(const Predicted& block, Arithmetic arithmetic, const Rest& rest,
                    Workspace& workspace) {
  const auto& [shape, values] = rest;
  if (!is_valid(shape.type, block.scale)) return false;
  const auto decode = [&](const Field& field, Word* integers, FinishRun finish) {
    return decode_field(field, arithmetic, rest.shape.extents, integers, workspace, finish);
  };
  Word* offsets = block.near ? workspace.take<Word>(shape.elements()) : nullptr;
  if (block.near && !decode(block.near->offsets, offsets, [](auto...) {})) return false;
  // Scratch that is just larger than a block fits none of the gaps which blocks leave in the pool.
  const std::size_t size = size_of(shape.type);
  const bool is_in_place = size == sizeof(Word) && decodes_in_place(shape.extents) &&
                           reinterpret_cast<std::uintptr_t>(values.data()) % sizeof(Word) == 0;
  Word* integers =
      is_in_place ? reinterpret_cast<Word*>(values.data()) : workspace.take<Word>(shape.elements());
  const auto finish = [&](std::size_t first, std::size_t count) {
    if (block.near) from_points(block.near->lattice, {integers + first, count}, offsets + first);
    from_integers(rest.shape.type, block.scale, integers + first,
                  rest.values.subspan(first * size, count * size));
  };
  return decode(block.field, integers, finish) &&
         join_tails(shape.type, block.scale, block.tails.bytes(), values);
}

bool expand(const Predicted& block, const Block& whole, std::span<std::byte> values) {
  const Arithmetic arithmetic = whole.version == 2 ? Arithmetic::kWords : Arithmetic::kDoubles;
  const exact::OwnArithmetic own_arithmetic;
  Workspace workspace;
  if (!block.mask) return decode_numbers(block, arithmetic, {whole.shape, values}, workspace);
  const auto mask = MaskReader::open(*block.mask, whole.shape, values, workspace);
  if (!mask || !decode_numbers(block, arithmetic, mask->rest(), workspace)) return false;
  mask->finish();
  return true;
}

bool expand(const Raw& block, const Block& /*whole*/, std::span<std::byte> values) {
  if (block.values.size() != values.size()) return false;
  std::copy_n(block.values.data(), values.size(), values.data());
  return true;
}

bool expand(const Constant& block, const Block& whole, std::span<std::byte> values) {
  if (block.element.size() != size_of(whole.shape.type)) return false;
  with_element_type(whole.shape.type, [&]<class T>(T) {
    const auto bits = load<BitsOf<T>>(block.element.data(), 0);
    for (std::size_t i = 0; i < values.size() / sizeof bits; ++i) store(values.data(), i, bits);
  });
  return true;
}

}  // namespace

bool is_valid(const BlockShape& shape) {
  if (shape.type > ElementType::float64) return false;
  std::uint64_t elements = 1;
  for (const std::uint32_t extent : shape.extents) {
    elements *= extent;
    if (elements == 0 || elements > kMaxBlockElements) return false;
  }
  return true;
}

struct Encoder::Fit {
  BlockShape shape;
  Method method;
  double bytes = 0;        // Of the block that was fitted.
  std::size_t blocks = 1;  // How many it may serve. This grows while fitted blocks are alike.
  std::size_t served = 1;
};

Encoder::Encoder() = default;
Encoder::~Encoder() = default;

Buffer Encoder::encode(const BlockShape& shape, Bytes values) {
  TARN_CHECK(is_valid(shape) && values.size() == shape.bytes());
  if (is_constant(values, size_of(shape.type))) {
    const Constant constant{{nullptr, values.first(size_of(shape.type))}};
    return wire::encode_flat(Block{kVersion, shape, constant});
  }
  if (fit_ && fit_->shape != shape) fit_.reset();
  Buffer encoded = with_last_fit(shape, values);
  if (encoded.empty() && is_worth_predicting(shape, values)) encoded = with_new_fit(shape, values);
  if (!encoded.empty() && encoded.size() < values.size()) return encoded;
  return blob_of(wire::encode(Block{kVersion, shape, Raw{{nullptr, values}}}));
}

// Empty unless the last fit is trusted, and turns out to suit.
Buffer Encoder::with_last_fit(const BlockShape& shape, Bytes values) {
  if (!fit_ || fit_->served++ >= fit_->blocks) return {};
  const auto [encoded, method] = predict(shape, values, &fit_->method);
  const double growth = static_cast<double>(encoded.size()) / fit_->bytes - 1;
  if (std::abs(growth) > kAlike) fit_.reset();
  return method && growth > kMisfit ? Buffer() : encoded;
}

Buffer Encoder::with_new_fit(const BlockShape& shape, Bytes values) {
  auto [encoded, method] = predict(shape, values, nullptr);
  const auto bytes = static_cast<double>(encoded.size());
  const bool alike = fit_ && std::abs(bytes / fit_->bytes - 1) <= kAlike;
  const std::size_t blocks = alike ? std::min(4 * fit_->blocks, kMostBlocksToAFit) : 1;
  fit_ = method ? std::make_unique<Fit>(Fit{shape, std::move(*method), bytes, blocks}) : nullptr;
  return encoded;
}

Buffer encode(const BlockShape& shape, Bytes values) { return Encoder().encode(shape, values); }

Status decode(const BlockShape& shape, Bytes encoded, std::span<std::byte> values) {
  TARN_CHECK(is_valid(shape) && values.size() == shape.bytes());
  if (!encoded.empty() &&
      (encoded[0] < std::byte{kOldestVersion} || encoded[0] > std::byte{kVersion})) {
    return fault(Code::kCorrupt,
                 "a block is in encoding {}, but this version of Tarn reads only {} to {}. It "
                 "is damaged, or was written by another version",
                 static_cast<int>(encoded[0]), kOldestVersion, kVersion);
  }
  const auto block = wire::decode<Block>(Buffer(nullptr, encoded));
  const auto fill = [&](const auto& contents) { return expand(contents, *block, values); };
  if (block && block->shape == shape && std::visit(fill, block->contents)) return {};
  return fault(Code::kCorrupt, "{} bytes are not an encoded block of {} {} elements",
               encoded.size(), shape.elements(), name_of(shape.type));
}

}  // namespace tarn::codec
