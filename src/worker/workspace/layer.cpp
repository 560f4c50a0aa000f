#include "worker/workspace/layer.hpp"

#include <algorithm>
#include <bit>

namespace tarn::workspace {
namespace {

constexpr int kLayerShift = 56;

// No other blob of a transaction has the highest bit.
std::uint64_t top_byte_of(const Layer& layer) { return Layer::kMostInTransaction | layer.number; }

}  // namespace

layout::Slices LotCut::slices_of(std::uint32_t lot) const {
  const std::uint32_t slices = layout::kSlices / lots_per_group;
  return static_cast<layout::Slices>(((1U << slices) - 1) << (lot % lots_per_group * slices));
}

std::uint32_t LotCut::lot_of(const layout::Layout& layout, BlockNumber block) const {
  return (number(layout.group_of(block)) - layout.spec().tier.first) * lots_per_group +
         std::countr_zero(layout.slice_of(block)) * lots_per_group / layout::kSlices;
}

bool Layer::fits(const Snapshot& snapshot) const {
  return cut.lots_per_group > 0 && layout::kSlices % cut.lots_per_group == 0 &&
         std::ranges::all_of(slots, [&](Slot slot) {
           const OpenArray* array = snapshot.array(slot);
           return array != nullptr && cut.count(array->spec.layout) == tries.size();
         });
}

storage::BlobKey Layer::blob_of(const OpenArray& array, BlockNumber block,
                                std::uint8_t lot_try) const {
  TARN_CHECK(number < kMostInTransaction && array.spec.slot < kMostSlots && block < kMostBlocks);
  return {array.layout.group_of(block),
          {transaction, top_byte_of(*this) << kLayerShift | std::uint64_t{lot_try} << 48 |
                            std::uint64_t{array.spec.slot} << 32 | block}};
}

StoredBlob Layer::accepted_blob_of(const OpenArray& array, BlockNumber block) const {
  const storage::BlobKey key = blob_of(array, block, tries[cut.lot_of(array.layout, block)]);
  const auto found = checksums.find(key.id.number);
  return {key, found != checksums.end() ? std::optional(found->second) : std::nullopt};
}

bool Layer::has_named(const BlobId& blob) const {
  return blob.call == transaction && blob.number >> kLayerShift == top_byte_of(*this);
}

}  // namespace tarn::workspace
