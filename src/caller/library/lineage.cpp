#include "caller/library/lineage.hpp"

#include <mutex>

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

}  // namespace

// An array between two writes.
struct Ancestor::State {
  loops::Arrays::Pointer array;
  GroupIndices at;
  std::optional<store::ReceiptKeys> kept;  // Under States::mutex.
};

// Those that have Ancestors. It is never destroyed, as they may outlast main.
struct Ancestor::States {
  static States& all() {
    static States& states = *new States;
    return states;
  }

  std::mutex mutex;
  std::uint64_t count = 0;
  std::map<ArrayId, std::map<std::uint64_t, std::shared_ptr<State>>> by_array;  // And by number_.
};

Ancestor::Ancestor(std::shared_ptr<const loops::KnownArray> array, const Unwritten& claim)
    : array_(std::move(array)) {
  if (!claim) return;
  States& states = States::all();
  const std::lock_guard lock(states.mutex);
  number_ = ++states.count;
  auto& own = states.by_array[array_->spec.id];
  const bool is_as_before = !own.empty() && own.rbegin()->second->at == claim->since;
  state_ =
      is_as_before ? own.rbegin()->second : std::make_shared<State>(State{array_, claim->since});
  own[number_] = state_;
}

Ancestor::~Ancestor() {
  if (!state_ || is_forked_child()) return;
  States& states = States::all();
  const std::lock_guard lock(states.mutex);
  const auto own = states.by_array.find(array_->spec.id);
  own->second.erase(number_);
  if (own->second.empty()) states.by_array.erase(own);
}

bool Ancestor::are_any_fixed() {
  const std::lock_guard lock(States::all().mutex);
  return !States::all().by_array.empty();
}

void Ancestor::keep_receipts_of(ArrayId array) {
  States& states = States::all();
  std::unique_lock lock(states.mutex);
  if (!states.by_array.contains(array)) return;
  std::set<std::shared_ptr<State>> held;
  for (const auto& [number, state] : states.by_array.at(array))
    if (!state->kept) held.insert(state);
  for (const std::shared_ptr<State>& state : held) {
    lock.unlock();
    Result<store::ReceiptKeys> keys = receipts_at(state->array, state->at);
    if (!keys.ok()) return;  // An array that can't be read can still be removed.
    lock.lock();
    state->kept = std::move(*keys);
  }
}

Result<store::ReceiptKeys> Ancestor::receipts() const {
  if (state_) {
    const std::lock_guard lock(States::all().mutex);
    if (const auto& kept = state_->kept) return *kept;
  }
  Result<store::ReceiptKeys> keys = receipts_at(array_, state_ ? state_->at : GroupIndices{});
  // If a save reads the array itself, its edit will conflict.
  if (keys.code() == Code::kNotFound || (state_ && keys.code() == Code::kDenied))
    return store::ReceiptKeys{};
  return keys;
}

bool goes_with_values(const blocks::ReceiptKey& key) {
  using enum blocks::ReceiptKey::Kind;
  return key.exact.kind != kExtension && key.exact.kind != kJob;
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
