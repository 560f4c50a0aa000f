#include "codec/codec.hpp"

#include <algorithm>
#include <variant>

#include "codec/field.hpp"
#include "codec/lattice.hpp"
#include "codec/mask.hpp"
#include "codec/scale.hpp"

namespace tarn::codec {
namespace {

constexpr std::uint8_t kVersion = 2;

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

Predicted encode_numbers(const BlockShape& shape, Bytes values, const Survey& found,
                         Workspace& workspace) {
  Predicted block;
  Word* integers = workspace.take<Word>(shape.elements());
  block.scale = choose_scale(shape.type, values, found);
  to_integers(shape.type, block.scale, values, integers);
  block.tails = cut_tails(shape.type, block.scale, values, workspace);

  const std::span all(integers, shape.elements());
  if (const auto lattice = find_lattice(all)) {
    Word* offsets = workspace.take<Word>(all.size());
    to_points(*lattice, all, offsets);
    block.near = {*lattice, encode_field(offsets, shape.extents, workspace)};
  }
  block.field = encode_field(integers, shape.extents, workspace);
  return block;
}

// The pieces refer to the workspace.
Payload predict(const BlockShape& shape, Bytes values, Workspace& workspace) {
  const Survey found = survey(shape.type, values);
  const auto masked = choose_masked_value(shape.type, values, found);
  if (!masked) {
    return wire::encode(Block{kVersion, shape, encode_numbers(shape, values, found, workspace)});
  }
  Payload best;
  for (const auto& [mask, rest] : take_mask(shape, values, *masked, workspace)) {
    Predicted block =
        encode_numbers(rest.shape, rest.values, survey(shape.type, rest.values), workspace);
    block.mask = mask;
    Payload pieces = wire::encode(Block{kVersion, shape, block});
    if (best.empty() || tarn::size_of(pieces) < tarn::size_of(best)) best = std::move(pieces);
  }
  return best;
}

bool decode_numbers(const Predicted& block, const Rest& rest, Workspace& workspace) {
  const auto& [shape, values] = rest;
  if (!is_valid(shape.type, block.scale)) return false;
  Word* integers = workspace.take<Word>(shape.elements());
  if (!decode_field(block.field, shape.extents, integers, workspace)) return false;
  if (block.near) {
    Word* offsets = workspace.take<Word>(shape.elements());
    if (!decode_field(block.near->offsets, shape.extents, offsets, workspace)) return false;
    from_points(block.near->lattice, {integers, shape.elements()}, offsets);
  }
  from_integers(shape.type, block.scale, integers, values);
  return join_tails(shape.type, block.scale, block.tails.bytes(), values);
}

bool expand(const Predicted& block, const BlockShape& shape, std::span<std::byte> values) {
  Workspace workspace;
  if (!block.mask) return decode_numbers(block, {shape, values}, workspace);
  const auto mask = MaskReader::open(*block.mask, shape, values, workspace);
  if (!mask || !decode_numbers(block, mask->rest(), workspace)) return false;
  mask->finish();
  return true;
}

bool expand(const Raw& block, const BlockShape& /*shape*/, std::span<std::byte> values) {
  if (block.values.size() != values.size()) return false;
  std::ranges::copy(block.values.bytes(), values.begin());
  return true;
}

bool expand(const Constant& block, const BlockShape& shape, std::span<std::byte> values) {
  if (block.element.size() != size_of(shape.type)) return false;
  with_element_type(shape.type, [&]<class T>(T) {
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

Buffer encode(const BlockShape& shape, Bytes values) {
  TARN_CHECK(is_valid(shape) && values.size() == shape.bytes());
  if (is_constant(values, size_of(shape.type))) {
    const Constant constant{{nullptr, values.first(size_of(shape.type))}};
    return wire::encode_flat(Block{kVersion, shape, constant});
  }
  if (is_worth_predicting(shape, values)) {
    Workspace workspace;
    const Payload pieces = predict(shape, values, workspace);
    if (tarn::size_of(pieces) < values.size()) return flatten(pieces);
  }
  return wire::encode_flat(Block{kVersion, shape, Raw{{nullptr, values}}});
}

Status decode(const BlockShape& shape, Bytes encoded, std::span<std::byte> values) {
  TARN_CHECK(is_valid(shape) && values.size() == shape.bytes());
  if (!encoded.empty() && encoded[0] != std::byte{kVersion}) {
    return fault(Code::kCorrupt,
                 "a block is in encoding {}, but this version of Tarn reads only encoding {}. It "
                 "is damaged, or was written by another version",
                 static_cast<int>(encoded[0]), kVersion);
  }
  const auto block = wire::decode<Block>(Buffer(nullptr, encoded));
  const auto fill = [&](const auto& contents) { return expand(contents, shape, values); };
  if (block && block->shape == shape && std::visit(fill, block->contents)) return {};
  return fault(Code::kCorrupt, "{} bytes are not an encoded block of {} {} elements",
               encoded.size(), shape.elements(), name_of(shape.type));
}

}  // namespace tarn::codec
