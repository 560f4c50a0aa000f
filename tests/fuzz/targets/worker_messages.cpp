// What a program's caller and its workers say to each other.
#include "fuzz/targets/samples.hpp"
#include "process_state/globals/changes.hpp"
#include "worker/packed_launch.hpp"
#include "worker/protocol/calls.hpp"
#include "worker/protocol/lots.hpp"
#include "worker/protocol/parcels.hpp"
#include "worker/protocol/writes.hpp"
#include "worker/read_boxes.hpp"
#include "worker/relay.hpp"
#include "worker/stamp_files.hpp"

namespace tarn::fuzz {
namespace {

template <class... Message>
using WithReplies = AnyOf<globals::Changes, Message..., typename Message::Reply...>;
using WorkerMessages =
    WithReplies<worker::StartLaunch, worker::AskAbout, worker::Gather, worker::FetchParts,
                worker::FetchBlock, worker::RunCalls, worker::SendBundle, worker::Deliver,
                worker::SaveStep, worker::CloseWorkspace, worker::GetProgress, worker::FollowPlan,
                worker::RelayLaunch, worker::PackedLaunch, worker::ReadBoxes, worker::StampFiles,
                worker::IsDiskFull, worker::TellStance, worker::ForgetSealed, worker::JoinLots,
                worker::RunLot, worker::AwaitLots, worker::EndLots, worker::AdoptLayer,
                worker::DigestBlocks>;

// Writes are the part of those messages that indexes a block's memory. The first byte picks the
// array's type.
bool apply_writes(std::string_view input) {
  const auto type = static_cast<ElementType>(take_choice(input, 10));
  const auto layout =
      layout::plan(Domain{40, 50}.distributed(Distribution::block, {16, 20}).erased(), 2, 2);
  const workspace::OpenArray array({.slot = 1, .type = type, .layout = *layout});
  auto writes = wire::decode<workspace::BlockWrites>(Buffer::copy_of(input));
  if (!writes || !writes->fit(array)) return false;
  static workspace::Pager unlimited({});
  workspace::WriteSet set(array, writes->block, unlimited);
  set.add(std::move(writes->assignments), std::move(writes->increments));
  if (writes->box && !set.draft()->put(*writes->box).ok()) return false;
  const auto zeros = [&] { return Buffer::adopt(std::string(array.shape.bytes(), '\0')); };
  return set.resolve([](std::uint32_t) { return detail::Bits{0}; }, zeros).ok();
}

Inputs write_seeds() {
  Inputs inputs;
  for (const ElementType type : {ElementType::int8, ElementType::float32, ElementType::float64}) {
    workspace::BlockWrites writes{.slot = 1, .block = 2, .assignments = {{3, 7}, {1, 2}, {0, 5}}};
    const auto add = [&] {
      inputs.push_back(static_cast<char>(type) + std::string(wire::encode_flat(writes).text()));
    };
    add();
    writes.assignments.add({1, 20, 4, 1, 3}, std::vector<std::byte>(4 * size_of(type)));
    add();
    writes.increments = {{7, 9}, {4, 5}};
    add();
    writes.box = {{0, 0, 1, 1}, {1, 1, 2, 3}, Buffer::adopt(std::string(6 * size_of(type), '\1'))};
    add();
  }
  return inputs;
}

}  // namespace

constinit const Target kWorkerMessages{"worker-messages", WorkerMessages::run,
                                       WorkerMessages::seeds, 100'000};
constinit const Target kWorkerWrites{"worker-writes", apply_writes, write_seeds, 30'000};

}  // namespace tarn::fuzz
