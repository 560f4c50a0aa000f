#include "caller/library/lineage.hpp"

#include <mutex>

#include "caller/library/origins.hpp"
#include "caller/library/runtime.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kTracing = "reading an array's steps";

using GroupIndices = std::map<GroupId, LogIndex>;

Result<store::ReceiptKeys> receipts_at(const loops::Arrays::Pointer& array,
                                       const GroupIndices& at) {
  loops::Connection& connection = *program(kTracing).connection;
  const RangeSet groups = store::Placed{.groups = array->groups}.group_numbers();
  const store::Placed placed{array->spec.id, store::heirs_of(*connection.map(), groups)};
  return connection.ask<store::ReceiptKeys>([&](store::Client& store, auto done) {
    store::read_receipts(store.cluster(), placed, at, std::move(done));
  });
}

// The same set while the array is not written. Null if they can't be read.
std::shared_ptr<const store::ReceiptKeys> receipts_to_keep(const loops::Arrays::Pointer& array,
                                                           const GroupIndices& at) {
  constexpr std::size_t kMostArrays = 64;
  struct Latest {
    std::mutex mutex;
    std::map<ArrayId, std::pair<GroupIndices, std::shared_ptr<const store::ReceiptKeys>>> of;
  };
  static Latest& latest = *new Latest;  // Calls may outlast main.
  std::unique_lock lock(latest.mutex);
  if (const auto own = latest.of.find(array->spec.id);
      own != latest.of.end() && own->second.first == at)
    return own->second.second;
  lock.unlock();
  Result<store::ReceiptKeys> keys = receipts_at(array, at);
  if (!keys.ok()) return nullptr;
  auto kept = std::make_shared<const store::ReceiptKeys>(std::move(*keys));
  lock.lock();
  if (latest.of.size() >= kMostArrays) latest.of.clear();
  latest.of[array->spec.id] = {at, kept};
  return kept;
}

}  // namespace

Ancestor::Ancestor(std::shared_ptr<const loops::KnownArray> array, const Unwritten& claim)
    : array_(std::move(array)), claim_(claim) {
  if (!claim) return;
  number_ = next_tick();
  kept_ = receipts_to_keep(array_, claim->since);
}

Result<store::ReceiptKeys> Ancestor::receipts() const {
  Result<store::ReceiptKeys> keys = receipts_at(array_, claim_ ? claim_->since : GroupIndices{});
  // If a save reads the array itself, its edit will conflict.
  if (keys.code() == Code::kNotFound || (claim_ && keys.code() == Code::kDenied))
    return kept_ ? *kept_ : store::ReceiptKeys{};
  return keys;
}

bool goes_with_values(const blocks::ReceiptKey& key) {
  return key.exact.kind != blocks::ReceiptKey::Kind::kJob;
}

void Lineage::add(const Lineage& more) {
  from_files.insert(more.from_files.begin(), more.from_files.end());
  is_incomplete |= more.is_incomplete;
  for (const auto& [array, ancestor] : more.ancestors) {
    std::shared_ptr<const Ancestor>& own = ancestors[array];
    if (!own || ancestor->is_later_than(*own)) own = ancestor;
  }
}

void Lineage::add(ArrayId array) {
  if (loops::Arrays::Pointer known = program(kTracing).arrays.find(array))
    ancestors[array] = std::make_shared<Ancestor>(std::move(known));
}

Lineage Lineage::as_of_now() const {
  std::vector<detail::Slot> slots;
  for (const auto& [array, ancestor] : ancestors)
    if (!ancestor->is_fixed()) slots.push_back(ancestor->array()->spec.slot);
  Unwritten claim;
  try {
    claim = unwritten_from_now(slots);
  } catch (const Error&) {
    return *this;  // The values have been read, and can only seem to hold too many steps.
  }
  Lineage fixed = *this;
  for (auto& [array, ancestor] : fixed.ancestors)
    if (!ancestor->is_fixed()) ancestor = std::make_shared<Ancestor>(ancestor->array(), claim);
  return fixed;
}

}  // namespace tarn::library
