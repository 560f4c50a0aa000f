// Serves other workers' reads, and the caller's.
#include <xxhash.h>

#include "worker/launch/block_transfer.hpp"
#include "worker/launch/halos.hpp"
#include "worker/launch/serve_blocks.hpp"
#include "worker/launch/tile_loans.hpp"
#include "worker/read_boxes.hpp"
#include "worker/service/service.hpp"

namespace tarn::worker {
namespace {

void read_for_caller(Service& service, ReadBoxes request, Done<ReadBoxes::Reply> done) {
  done = service.begin_transfer(request.after, std::move(done));
  std::shared_ptr<const workspace::Snapshot> snapshot;
  std::unique_ptr<workspace::BlockSource> source;
  if (request.spec) {
    snapshot =
        std::make_shared<workspace::Snapshot>(std::move(*request.spec), placement::HomeTable{});
    source = std::make_unique<workspace::StoredBlocks>(*snapshot, service.host().cache);
  } else if (const OpenWorkspace* open = service.workspaces().find(request.after)) {
    snapshot = open->workspace;
    source = std::make_unique<workspace::HomeBlocks>(*open->workspace, request.after.number);
  } else {
    return done(no_longer_here());
  }
  read_boxes(service.host().loop, std::move(snapshot), std::move(source), std::move(request),
             std::move(done));
}

Result<std::uint64_t> digest_at(NodeId home, workspace::Workspace& workspace,
                                const DigestArray& request) {
  workspace::HomeBlocks source(workspace, request.after.number);
  const layout::Layout& layout = workspace.array(request.slot)->layout;
  std::uint64_t sum = 0;
  for (const detail::Stretch& blocks : workspace.homes().blocks_on(home, layout)) {
    for (Index k = 0; k < blocks.count; ++k) {
      const BlockNumber block = layout.block_at(blocks.at(k));
      if (!workspace.index_of(layout.group_of(block))) continue;  // Nobody can read it.
      const Result<Buffer> contents = source.read({request.slot, block});
      if (!contents.ok()) return contents.status();
      sum += XXH3_64bits_withSeed(contents->data(), contents->size(), block);
    }
  }
  return sum;
}

void digest_for_caller(Service& service, const DigestArray& request, Done<std::uint64_t> done) {
  const OpenWorkspace* open = service.workspaces().find(request.after);
  if (open == nullptr || open->workspace->array(request.slot) == nullptr)
    return done(no_longer_here());
  const auto sum = std::make_shared<Result<std::uint64_t>>(0);
  service.host().loop.offload(
      [sum, request, workspace = open->workspace, home = service.host().self.node] {
        *sum = digest_at(home, *workspace, request);
      },
      [sum, done = service.begin_transfer(request.after, std::move(done))] { done(*sum); });
}

}  // namespace

void serve_reads(Service& service) {
  service.serve_when_connected<ReadBoxes>(std::bind_front(read_for_caller, std::ref(service)));
  service.serve<DigestArray>(std::bind_front(digest_for_caller, std::ref(service)));
  const auto serve_blocks = [](const auto& launch, const auto& request, auto done) {
    serve(launch, request, std::move(done));
  };
  service.serve_in_launch<Gather>(serve_blocks);
  service.serve_in_launch<FetchParts>(serve_blocks);
  service.serve_in_launch<FetchBlock>(serve_blocks);
  service.serve_in_launch<FetchHalo>(serve_blocks);
  service.serve_in_launch<FindStored>(serve_blocks);
  service.serve_in_launch<BorrowTiles>(serve_blocks);
  service.serve_in_launch<CollectTiles>(serve_blocks);
}

}  // namespace tarn::worker
