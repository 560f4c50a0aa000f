#include "caller/library/transient_arrays.hpp"

#include "caller/library/arrays.hpp"
#include "caller/library/body_boxes.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/loops/interruption.hpp"
#include "worker/workspace/outbox.hpp"

namespace tarn::library {
namespace {

constexpr const char* kComputation = "a computation";

catalog::LayoutSpec line_of(Distribution distribution, Index shares, Index blocks_in_share,
                            Index block) {
  catalog::LayoutSpec spec;
  spec.rank = 1;
  spec.distribution = distribution;
  spec.extents = {1, 1, 1, shares * blocks_in_share * block};
  spec.block = {1, 1, 1, block};
  spec.grid = {1, 1, 1, shares};
  spec.shares = shares;
  spec.groups_per_share = program(kComputation).connection->map()->groups_per_share;
  return spec;
}

detail::AnyArray add_laid_out(const std::string& name, ElementType type,
                              const catalog::LayoutSpec& layout) {
  static std::atomic<std::uint64_t> next_id = workspace::kFirstTransientId;
  return handle_for(
      *program(kComputation)
           .arrays.add_private(
               {.id = ArrayId{next_id++}, .name = name, .type = type, .layout = layout}));
}

}  // namespace

Index share_count() { return program(kComputation).connection->map()->share_count(); }

Index share_of(detail::Slot slot, const detail::Point4& index) {
  loops::Program& running = program(kComputation);
  const loops::Arrays::Pointer array = running.in_last_tier(array_in(running, slot));
  const GroupId group = array->layout.group_of(array->layout.place_of(index).block);
  return (number(group) - array->spec.layout.tier.first) /
         running.connection->map()->groups_per_share;
}

detail::AnyArray add_transient(const std::string& name, ElementType type,
                               const detail::AnyDomain& domain) {
  loops::Program& running = program(kComputation);
  const auto map = running.connection->map();
  return add_laid_out(name, type,
                      checked("making a temporary array",
                              layout::plan(domain, map->share_count(), map->groups_per_share,
                                           running.arrays.layouts())));
}

TransientArray::TransientArray(ElementType type, const detail::AnyDomain& domain)
    : handle_(add_transient("intermediate values", type, domain)) {}

TransientArray::TransientArray(Index shares, Index blocks_in_share, Index block_words)
    : handle_(add_laid_out("values between tasks", ElementType::uint64,
                           line_of(Distribution::block, shares, blocks_in_share, block_words))) {}

TransientArray::~TransientArray() {
  loops::Arrays& arrays = program(kComputation).arrays;
  arrays.forget(arrays.find(slot())->spec.id);
}

void put_boxes(const std::vector<BoxValues>& boxes) {
  loops::Operation::Writes writes;
  for (const auto& [slot, box, values] : boxes) {
    const loops::Arrays::Pointer array = array_in(program(kComputation), slot);
    for (const BlockNumber block : array->layout.blocks_in(box))
      writes.blocks.push_back(write_to_block(*array, block, box, values));
  }
  check(kComputation, open_step()->run({std::move(writes)}).status());
}

void run_dealt(const std::string& what, const detail::Kernel& kernel, Index shares, Index rounds,
               std::vector<std::byte> packed) {
  loops::Operation loop =
      loop_over(line_of(Distribution::block_cyclic, shares, rounds, 1), kernel, std::move(packed));
  loop.repeats_itself = false;  // It runs the user's tasks.
  run(what, program(what), {}, {std::move(loop)});
}

void heed_interruption(const std::atomic<bool>& flag) { loops::interruption = &flag; }

}  // namespace tarn::library
