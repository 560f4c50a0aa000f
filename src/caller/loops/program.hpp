// What all of a program's loops share.
#pragma once

#include <atomic>

#include "caller/loops/arrays.hpp"
#include "caller/loops/closings.hpp"
#include "caller/loops/connection.hpp"
#include "caller/loops/convoy.hpp"
#include "caller/loops/footprints.hpp"
#include "caller/loops/health_watch.hpp"
#include "caller/loops/lot_policy.hpp"
#include "caller/loops/serial_kernels.hpp"
#include "caller/loops/turns.hpp"
#include "caller/loops/workers.hpp"
#include "placement/policy.hpp"
#include "placement/queues.hpp"

namespace tarn::loops {

// The next value of Program::longest_iteration. Without a limit, many threads' alarms would
// overflow it.
inline Duration more_patient(Duration patience) {
  constexpr int kGrowth = 4;
  return std::min<Duration>(kGrowth * patience, std::chrono::years(1));
}

struct Program {
  Program(std::unique_ptr<Connection> opened, placement::Policy chosen, bool own_executable)
      : connection(std::move(opened)),
        policy(chosen),
        calls(*connection),
        workers(*connection, calls, recovery, own_executable),
        health(*connection, [this](const auto& view) { calls.set_unfit(view.unfit()); }) {}

  // What one step may keep in the caller: half of this machine's memory, and no more than all the
  // workers have together.
  std::size_t most_kept_bytes() const;
  Arrays::Pointer in_last_tier(const Arrays::Pointer& array) {
    return arrays.in_last_tier(array, *connection->map());
  }

  // Blocks that were just replaced or removed stay on disk for a few seconds, so a write that finds
  // the disks full is worth one more try after that.
  void note_garbage() { garbage_gone_at = connection->loop().now() + recovery::kGarbageLasts; }

  const std::unique_ptr<Connection> connection;
  const placement::Policy policy;
  Arrays arrays;
  MonitoredCalls calls;
  Recovery recovery{*connection, calls};
  Workers workers;
  Turns turns;
  HealthWatch health;
  placement::Queues queues;
  SerialKernels serial_kernels;
  LotPolicy lots;
  Footprints footprints;
  PastUses past_uses;
  Closings closings{*connection};
  std::atomic<Time> garbage_gone_at{};
  // How long an iteration may keep its thread unquestioned. It grows with each false alarm.
  std::atomic<Duration> longest_iteration{std::chrono::seconds(4)};
};

std::size_t machine_memory_bytes();

// The layout of a loop: that of an open array over this domain, which may date from a smaller
// cluster; or else a new one, beside the arrays that share its axes.
Result<catalog::LayoutSpec> layout_for(const Program& program, const detail::AnyDomain& domain);

}  // namespace tarn::loops
