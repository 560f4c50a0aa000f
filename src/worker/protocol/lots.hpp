// How the caller has a loop run in lots, and has the homes adopt what those have written.
#pragma once

#include "worker/protocol/launches.hpp"
#include "worker/workspace/layer.hpp"

namespace tarn::worker {

// A *run* is one try of one loop in one workspace. Each of its passes replaces the one before.
struct LotPassRef {
  std::uint64_t run = 0;
  // Rises with each pass, and each time that a worker is asked to join one. So an order that was
  // meant for a worker that has died is never run by its successor.
  std::uint32_t joining = 0;
  TARN_FIELDS(run, joining)
};

struct LotPass {
  std::uint32_t number = 0;
  // With its briefing. Its turn is the one after all the writes that the loop sees.
  StartLaunch launch;
  workspace::Layer output;                   // Without slots or tries.
  std::optional<workspace::Layer> previous;  // The output of the pass before, unless homes have it.
  std::vector<workspace::Layer> adopted;     // Those that homes have, and that are still current.
  // Arrays that only their homes have. Those serve them in an idle launch with that turn.
  std::set<Slot> at_homes;
  TARN_FIELDS(number, launch, output, previous, adopted, at_homes)
};

struct JoinLots {
  static constexpr net::Method kMethod = 670;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LotPassRef ref;
  LotPass pass;
  TARN_FIELDS(ref, pass)
  using Reply = Nothing;
};

struct Receipt {
  // Unless either shows trouble, the lot's blocks are durable. `overwritten` is left out.
  Outcome outcome;
  bool is_unfit = false;      // The loop has done what no lot may.
  std::uint64_t blocks = 0;   // Of the loop's layout.
  std::vector<Slot> written;  // In order. It has overwritten those blocks of each, and no others.
  decltype(workspace::Layer::checksums) checksums;
  TARN_FIELDS(outcome, is_unfit, blocks, written, checksums)
};

struct RunLot {
  static constexpr net::Method kMethod = 671;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LotPassRef ref;
  std::uint32_t lot = 0;
  std::uint8_t lot_try = 0;
  bool calls_off = false;  // Then it only makes that try answer soon.
  TARN_FIELDS(ref, lot, lot_try, calls_off)
  using Reply = Receipt;
};

// Is answered after a moment, or once the pass ends. So the caller watches the homes that it needs.
struct AwaitLots {
  static constexpr net::Method kMethod = 672;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t run = 0;
  std::uint32_t pass = 0;
  TARN_FIELDS(run, pass)
  using Reply = Nothing;
};

// Calls off the tries of passes up to this one.
struct EndLots {
  static constexpr net::Method kMethod = 673;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::uint64_t run = 0;
  std::optional<std::uint32_t> pass;  // Without one it ends the run, and frees its blocks.
  TARN_FIELDS(run, pass)
  using Reply = Nothing;
};

// Makes the layer's blocks that are at home here the writes of an idle launch. Gives how many.
struct AdoptLayer {
  static constexpr net::Method kMethod = 674;
  static constexpr net::Lane kLane = net::Lane::kControl;
  LaunchRef launch;
  std::uint64_t run = 0;
  workspace::Layer layer;
  TARN_FIELDS(launch, run, layer)
  using Reply = std::uint64_t;
};

}  // namespace tarn::worker
