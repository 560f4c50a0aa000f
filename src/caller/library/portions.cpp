// Checks and lays out loops over portions, and moves each iteration's in and out.
#include "tarn/detail/portions.hpp"

#include <numeric>

#include "caller/library/boxes_in_bodies.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "tarn/scan.hpp"
#include "tarn/select.hpp"
#include "tarn/temporary.hpp"

namespace tarn::detail {
namespace {

using catalog::LayoutSpec;
using layout::divide_up;

constexpr std::size_t kPortionAlignment = 64;
constexpr std::size_t kLargestGuard = std::size_t{64} << 10;
constexpr std::byte kGuardByte{0xb7};
constexpr Index kUsualTile = Index{1} << 17;
constexpr double kMostPortionBytes = 1 << 30;
constexpr double kShareForPortions = 0.25;       // Of a node's memory.
constexpr double kBytesBesideBlocks = 32 << 20;  // About what a node and a worker need anyway.
// If each stack would be copied by more nodes than this, they share a copy of the array instead.
constexpr Index kMostReadersOfStack = 8;
constexpr double kSmallStackBytes = 8 << 20;

std::string name_of(const Cutting& cutting) {
  return fmt::format("{} at {}:{}", cutting.verb, cutting.source.file, cutting.source.line);
}

template <class... Details>
[[noreturn]] void refuse(const Cutting& cutting, fmt::format_string<Details...> cause,
                         Details&&... details) {
  throw Error(name_of(cutting) +
              " failed: " + fmt::format(cause, std::forward<Details>(details)...));
}

loops::Arrays::Pointer array_of(const Cutting& cutting, Slot slot) {
  return library::array_in(library::program(cutting.verb), slot);
}

[[noreturn]] void refuse_extents(const Cutting& cutting, Slot one, Slot other, const char* rule) {
  const auto text_of = [&](Slot slot) {
    const loops::Arrays::Pointer array = array_of(cutting, slot);
    return fmt::format("\"{}\" has the extents {}", array->spec.name,
                       array->layout.text_of(array->spec.layout.extents));
  };
  refuse(cutting, "{}, and {}. They must be equal{}", text_of(one), text_of(other), rule);
}

double product_of(const Point4& sides) {
  return std::accumulate(sides.begin(), sides.end(), 1.0, std::multiplies<double>());
}

Point4 without(const Point4& point, int axis, Index fill) {
  Point4 rest = point;
  if (axis < 0) return rest;
  std::copy_backward(point.begin(), point.begin() + axis, rest.begin() + axis + 1);
  rest[0] = fill;
  return rest;
}

// One loop over portions, as its caller plans it.
class CutLoop {
 public:
  CutLoop(const Cutting& cutting, std::vector<Operand> operands)
      : cutting_(cutting),
        program_(library::program(cutting.verb)),
        operands_(std::move(operands)),
        memory_(static_cast<double>(program_.connection->worker_memory_bytes())) {
    check();
    for (int a = 0; a < kMaxRank; ++a)
      counts_[a] = is_whole(a) ? 1 : divide_up(operands_[0].extents[a], side(a));
  }

  std::vector<std::byte> run(const Kernel& kernel, const std::vector<std::byte>& rest) {
    if (product_of(counts_) == 0) return {};
    if (std::ranges::none_of(operands_, [&](const Operand& each) { return needs_restack(each); }))
      return launch(kernel, rest);
    std::vector<std::byte> results;
    run_parts(cutting_.verb, cutting_.source, [&] {
      CutLoop restacked = *this;
      restacked.restack();
      results = restacked.launch(kernel, rest);
    });
    return results;
  }

 private:
  bool is_whole(int axis) const { return cutting_.sides[axis] == kWhole; }
  Index side(int axis) const {
    return std::min(cutting_.sides[axis], std::max<Index>(operands_[0].extents[axis], 1));
  }
  LayoutSpec layout_of(const Operand& operand) const {
    return array_of(cutting_, operand.source)->spec.layout;
  }
  double room() const {
    return memory_ > 0 ? std::min(kShareForPortions * memory_, kMostPortionBytes)
                       : kMostPortionBytes;
  }

  void check() const {
    if (std::ranges::min(cutting_.sides) < 1) refuse(cutting_, "a tile's sides must be at least 1");
    double bytes = 0;
    for (const Operand& operand : operands_) {
      const loops::Arrays::Pointer array = array_of(cutting_, operand.slot);
      Point4 tile = operand.extents;
      for (int a = 0; a < kMaxRank; ++a) {
        if (is_whole(a)) continue;
        tile[a] = side(a);
        if (operand.extents[a] != operands_[0].extents[a])
          refuse_extents(cutting_, operands_[0].slot, operand.slot,
                         cutting_.line_axis >= 0 ? ", except along the lines"
                                                 : ", except where the tiles' side is kWhole");
      }
      bytes += product_of(tile) * static_cast<double>(operand.element_size);
      const auto writes_it = [&](const Operand& other) {
        return other.is_written && other.slot == operand.slot;
      };
      if (std::ranges::count_if(operands_, writes_it) > 1)
        refuse(cutting_, "\"{}\" is given twice to be written", array->spec.name);
    }
    if (bytes > room())
      refuse(cutting_,
             "one body would be given {:.0f} MiB, and may have {:.0f} here. Use for_tiles with "
             "smaller tiles, or give the nodes more with --memory",
             std::ceil(bytes / (1 << 20)), std::floor(room() / (1 << 20)));
  }

  // The blocks that a tile reads along its whole axes are its *stack*, which its neighbours share.
  Point4 stack_in(const LayoutSpec& spec) const {
    Point4 stack = spec.block;
    for (int a = 0; a < kMaxRank; ++a) stack[a] = is_whole(a) ? spec.extents[a] : stack[a];
    return stack;
  }
  double room_for_stack() const {
    const double for_blocks = std::max(memory_ - kBytesBesideBlocks, memory_ / 8);
    return (memory_ > 0 ? for_blocks / 3 : kMostPortionBytes) /
           static_cast<double>(std::ranges::count_if(operands_, &Operand::is_read));
  }

  // A stack that left memory between its tiles would be read again for each.
  bool needs_restack(const Operand& operand) const {
    if (!operand.is_read || !cutting_.may_restack) return false;
    const LayoutSpec spec = layout_of(operand);
    const Point4 stack = stack_in(spec);
    const double bytes = product_of(stack) * static_cast<double>(operand.element_size);
    const bool is_crowded =
        bytes > kSmallStackBytes &&
        product_of(spec.extents) / product_of(stack) * kMostReadersOfStack < spec.shares;
    return product_of(stack) > product_of(spec.block) && (bytes > room_for_stack() || is_crowded) &&
           product_of(thinner_block(operand)) > 0;
  }

  // Blocks whose stacks are small, or zeros if the tiles allow none thinner.
  Point4 thinner_block(const Operand& operand) const {
    const LayoutSpec spec = layout_of(operand);
    const double most = std::min(room_for_stack() / 2, kSmallStackBytes) /
                        static_cast<double>(operand.element_size);
    Point4 block = stack_in(spec);
    for (int a = 0; a < kMaxRank; ++a)
      while (!is_whole(a) && product_of(block) > most && block[a] >= 2 * side(a))
        block[a] = divide_up(block[a] / 2, side(a)) * side(a);
    if (block == stack_in(spec)) return {};
    for (int a = 0; a < kMaxRank; ++a)
      while (is_whole(a) && product_of(block) > kUsualTile && block[a] > 1)
        block[a] = divide_up(block[a], 2);
    return block;
  }

  void restack() {
    for (Operand& operand : operands_) {
      if (!needs_restack(operand)) continue;
      const AnyDomain domain{cutting_.rank, Distribution::block, operand.extents,
                             thinner_block(operand)};
      operand.source = temporary(array_of(cutting_, operand.slot)->spec.type, domain).slot;
    }
    for (const Operand& operand : operands_)
      if (operand.source != operand.slot) copy_by_blocks(cutting_, operand.slot, operand.source);
  }

  // The largest that is read, or else the largest.
  LayoutSpec model() const {
    return layout_of(std::ranges::max(operands_, {}, [](const Operand& operand) {
      return std::pair(operand.is_read,
                       product_of(operand.extents) * static_cast<double>(operand.element_size));
    }));
  }

  // If the tiles go evenly into the model's blocks, the loop has a block for each, on the same
  // node.
  std::optional<LayoutSpec> beside(LayoutSpec spec) const {
    if (cutting_.line_axis >= 0 || !spec.deal.exists()) return std::nullopt;
    for (int a = 0; a < kMaxRank; ++a) {
      const bool is_one = counts_[a] == 1;
      if (is_one ? spec.deal.cell[a] != 0 && spec.block[a] < spec.extents[a]
                 : spec.block[a] % side(a) != 0)
        return std::nullopt;
      spec.block[a] = is_one ? 1 : spec.block[a] / side(a);
    }
    spec.extents = counts_;
    return spec;
  }

  // Otherwise it has one for each stack, or more if there would be too few for the nodes.
  AnyDomain domain_like(const LayoutSpec& spec) const {
    Point4 block{};
    for (int a = 0; a < kMaxRank; ++a)
      block[a] = std::clamp<Index>(spec.block[a] / side(a), 1, counts_[a]);
    for (int a = 0; a < kMaxRank; ++a)
      while (block[a] > 1 && product_of(counts_) < product_of(block) * spec.shares)
        block[a] = divide_up(block[a], 2);
    const int axis = cutting_.line_axis;
    return {std::max(cutting_.rank - (axis >= 0 ? 1 : 0), 1), Distribution::block,
            without(counts_, axis, 1), without(block, axis, 1)};
  }

  std::vector<std::byte> launch(const Kernel& kernel, const std::vector<std::byte>& rest) const {
    Tiling tiling{cutting_.sides, without(counts_, cutting_.line_axis, 1), cutting_.line_axis};
    std::vector<std::byte> state = kernel.merge != nullptr
                                       ? packed(tiling.iterations, tiling, operands_)
                                       : packed(tiling, operands_);
    state.insert(state.end(), rest.begin(), rest.end());
    const std::optional<LayoutSpec> spec = beside(model());
    if (!spec || library::Deferral::open() != nullptr)
      return run_loop(cutting_.verb, cutting_.source, kernel, domain_like(model()),
                      std::move(state));
    library::finish_saves_unless_in_step();
    loops::Operation loop = library::loop_over(*spec, kernel, std::move(state));
    loop.what = name_of(cutting_);
    std::vector<worker::Partial> results = library::run(name_of(cutting_), program_, {}, {loop});
    return results.empty() ? std::vector<std::byte>() : std::move(results.front().bytes);
  }

  const Cutting& cutting_;
  loops::Program& program_;
  std::vector<Operand> operands_;
  const double memory_;  // A node's, or 0 if it is not known.
  Point4 counts_{};      // Of tiles.
};

std::size_t bytes_in(const Portion& portion, const Operand& operand) {
  return portion.size() * operand.element_size;
}

std::size_t aligned(std::size_t bytes) {
  return (bytes + kPortionAlignment - 1) / kPortionAlignment * kPortionAlignment;
}

// Portions are indexed without checks. So each lies between two *guards* of about one row, which
// show whether the body has written just beside it.
std::size_t guard_bytes(const Portion& portion, const Operand& operand) {
  const Index row = portion.extents[kMaxRank - 1];
  const std::size_t bytes = row < portion.size() ? row * operand.element_size : 0;
  return aligned(std::clamp(bytes, kPortionAlignment, kLargestGuard));
}

std::array<std::span<std::byte>, 2> guards_of(const Portion& portion, const Operand& operand) {
  auto* const values = static_cast<std::byte*>(portion.values);
  const std::size_t size = guard_bytes(portion, operand);
  return {{{values - size, size}, {values + bytes_in(portion, operand), size}}};
}

}  // namespace

std::unique_ptr<std::byte[]> get_portions(const Tiling& tiling, std::span<const Operand> operands,
                                          const Point4& index, Portion* portions) {
  Point4 tile = index;
  for (int a = 0; a < tiling.line_axis; ++a) tile[a] = index[a + 1];
  std::size_t total = kPortionAlignment;
  for (std::size_t k = 0; k < operands.size(); ++k) {
    for (int a = 0; a < kMaxRank; ++a) {
      portions[k].first[a] = tiling.sides[a] == kWhole ? 0 : tile[a] * tiling.sides[a];
      portions[k].extents[a] =
          std::min(tiling.sides[a], operands[k].extents[a] - portions[k].first[a]);
    }
    total +=
        aligned(bytes_in(portions[k], operands[k])) + 2 * guard_bytes(portions[k], operands[k]);
  }
  auto memory = std::make_unique_for_overwrite<std::byte[]>(total);
  std::byte* next =
      memory.get() + -reinterpret_cast<std::uintptr_t>(memory.get()) % kPortionAlignment;
  for (std::size_t k = 0; k < operands.size(); ++k) {
    const std::size_t guard = guard_bytes(portions[k], operands[k]);
    const std::span values(next + guard, bytes_in(portions[k], operands[k]));
    portions[k].values = values.data();
    next += aligned(values.size()) + 2 * guard;
    for (const std::span side : guards_of(portions[k], operands[k]))
      std::ranges::fill(side, kGuardByte);
    if (operands[k].is_read) {
      library::get_in_body(operands[k].source, {portions[k].first, portions[k].extents}, values);
    } else {
      std::memset(values.data(), 0, values.size());
    }
  }
  return memory;
}

void put_portions(std::span<const Operand> operands, const Portion* portions) {
  for (const Operand& operand : operands) {
    const Portion& portion = *portions++;
    for (const std::span side : guards_of(portion, operand))
      if (side[0] != kGuardByte || std::memcmp(side.data(), &side[1], side.size() - 1) != 0)
        refuse_body("the body wrote outside a tile or line that it was given");
    if (operand.is_written)
      put_last(operand.slot, {portion.first, portion.extents},
               {static_cast<const std::byte*>(portion.values), bytes_in(portion, operand)});
  }
}

void put_last(Slot slot, const Box<kMaxRank>& box, std::span<const std::byte> values) {
  library::put_in_body(slot, box, values, true);
}

std::vector<std::byte> run_cut(const Cutting& cutting, const Kernel& kernel,
                               std::vector<Operand> operands,
                               const std::vector<std::byte>& packed) {
  return CutLoop(cutting, std::move(operands)).run(kernel, packed);
}

void copy_by_blocks(Cutting cutting, Slot from, Slot into) {
  const loops::Arrays::Pointer array = array_of(cutting, from);
  const LayoutSpec& spec = array->spec.layout;
  cutting = {cutting.verb, cutting.source, spec.rank, spec.block};
  for (Index& side : cutting.sides)
    while (side > 1 && product_of(cutting.sides) > kUsualTile) side = divide_up(side, 2);
  for_portions<kMaxRank, 1>(cutting, {{into, spec.extents, true, true, from, array->element_size}},
                            [](const Share<kMaxRank>&) {});
}

void run_parts(const char* verb, SourceLine source, const std::function<void()>& parts) {
  library::in_parts(name_of({verb, source}), parts);
}

void expect_same_extents(const Cutting& cutting, const Operand& one, const Operand& other) {
  if (one.extents != other.extents) refuse_extents(cutting, one.slot, other.slot, "");
}

Point4 sides_in_order(const AnyDomain& domain) {
  Point4 sides{1, 1, 1, 1};
  Index most = kUsualTile;
  int axis = kMaxRank - 1;
  for (; axis > 0 && domain.extents[axis] <= most; --axis) {
    sides[axis] = kWhole;
    most /= std::max<Index>(domain.extents[axis], 1);
  }
  sides[axis] = side_within(domain.block[axis], most);
  return sides;
}

void expect_room(const Cutting& cutting, Slot into, Index count) {
  const loops::Arrays::Pointer array = array_of(cutting, into);
  if (count > array->layout.size())
    refuse(cutting, "{} elements meet the test, and \"{}\" has room for {}. Nothing was written",
           count, array->spec.name, array->layout.size());
}

}  // namespace tarn::detail
