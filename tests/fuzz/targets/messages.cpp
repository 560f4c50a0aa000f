// Frames, and every message to a node, whoever may send it.
#include "store/replication/messages.hpp"
#include "fuzz/targets/samples.hpp"
#include "history/protocol.hpp"
#include "net/failure_detector/failure_detector.hpp"
#include "net/framing.hpp"
#include "net/grid.hpp"
#include "net/handover.hpp"
#include "net/has_heard.hpp"
#include "node/admin_protocol.hpp"
#include "node/health/protocol.hpp"
#include "node/worker_protocol.hpp"
#include "store/blobs/protocol.hpp"
#include "store/blocks/doubts.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/steps.hpp"
#include "store/catalog/protocol.hpp"
#include "store/server/founding.hpp"
#include "store/server/kinship.hpp"
#include "store/server/protocol.hpp"

namespace tarn::fuzz {
namespace {

// The first byte says how many arrive at a time.
bool read_frames(std::string_view input) {
  const std::size_t most = 1 + take_choice(input, 256);
  net::Inbox inbox;
  std::size_t frames = 0;
  for (Bytes rest = std::as_bytes(std::span(input)); !rest.empty() && !inbox.malformed();) {
    Bytes arrived = rest.first(std::min(most, rest.size()));
    rest = rest.subspan(arrived.size());
    while (const std::optional<net::Frame> frame = inbox.next(arrived)) {
      TARN_CHECK(frame->payload.size() == frame->header.payload_bytes);
      TARN_CHECK(net::caller_in(frame->header).user.size() <= config::kMaxUserName);
      ++frames;
    }
  }
  return frames > 0 && !inbox.malformed();
}

Inputs frame_seeds() {
  std::string stream;
  for (const std::uint32_t size : {0, 5, 300}) {
    const net::Header header{.payload_bytes = size, .kind = net::FrameKind::kRequest};
    stream.append(reinterpret_cast<const char*>(&header), sizeof header).append(size, 'x');
  }
  return {'\0' + stream, '\x7f' + stream};
}

using Messages = AnyOf<
    replication::Bundle, blobs::Upload, blobs::ReadBack, blobs::GetStatus, blobs::CountMissing,
    blobs::Copy, blobs::Fetch, blobs::ListUnreferenced, node::StartWorker, node::KeepWorker,
    node::SetAllowance, node::StopWorker, node::CheckCancelled, failure_detector::WatchNodes,
    health::Report, health::Announce, health::AwaitHealth, net::DoubtRelay, net::HasHeard,
    net::OpenShortcut, net::ShortcutClosed, net::CloseShortcuts, net::ShortcutTraffic,
    server::GetStatus, server::ForceRecovery, server::Greet, server::CompareLogs,
    server::OrderFounding, catalog::HasLeft, catalog::HasSplit, catalog::GetMap, catalog::ReadMap,
    catalog::Open, catalog::List, catalog::NamesOf, catalog::Pause, catalog::Change,
    catalog::Settle, catalog::FinishRemoval, catalog::Probe, blocks::AskDoubts,
    blocks::ReviewDoubts, catalog::ReadGrants, catalog::ReadLengths, catalog::Reshape,
    catalog::CheckReplica, blocks::Element, blocks::Observe, blocks::Poll, blocks::Read,
    blocks::Validate, blocks::Stage, blocks::Prepare, blocks::Decide, blocks::CommitAlone,
    blocks::Resolve, blocks::Forget, blocks::Lock, blocks::ExpectWriter, blocks::Unlock,
    blocks::Settle, blocks::WasApplied, catalog::AskStep, catalog::ListJobs, blocks::DropArray,
    blocks::Renew, blocks::FreeSpace, blocks::Abandon, node::GetStatus, node::GetKnownMap,
    node::CancelProgram, node::WorkerSetup, node::GetStatus::Reply, catalog::ClusterMap,
    catalog::ArrayInfo, history::KeepRun, history::ListRuns, history::GetRun, history::Run, Status>;

}  // namespace

constinit const Target kFrames{"frames", read_frames, frame_seeds, 5'000};
constinit const Target kMessages{"messages", Messages::run, Messages::seeds, 100'000};

}  // namespace tarn::fuzz
