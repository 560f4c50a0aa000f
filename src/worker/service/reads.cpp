// Serves other workers' reads, and the caller's.
#include "worker/launch/block_transfer.hpp"
#include "worker/launch/serve_blocks.hpp"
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

}  // namespace

void serve_reads(Service& service) {
  service.serve_when_connected<ReadBoxes>(std::bind_front(read_for_caller, std::ref(service)));
  const auto serve_blocks = [](const auto& launch, const auto& request, auto done) {
    serve(launch, request, std::move(done));
  };
  service.serve_in_launch<Gather>(serve_blocks);
  service.serve_in_launch<FetchParts>(serve_blocks);
  service.serve_in_launch<FetchBlock>(serve_blocks);
  service.serve_in_launch<FetchHalo>(serve_blocks);
}

}  // namespace tarn::worker
