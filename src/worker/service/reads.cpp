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

Result<std::uint64_t> digest_in(workspace::Workspace& workspace, const DigestBlocks& request) {
  workspace::HomeBlocks source(workspace, request.after.number);
  const workspace::OpenArray& array = *workspace.array(request.slot);
  std::uint64_t sum = 0;
  for (const auto& [begin, end] : request.blocks.runs()) {
    for (BlockNumber block = begin; block < end; ++block) {
      if (block >= array.layout.block_count() || !workspace.index_of(array.layout.group_of(block)))
        return fault(Code::kInvalid, "a worker was asked for elements that no array has");
      const Result<Buffer> contents = source.read({request.slot, block});
      if (!contents.ok()) return contents.status();
      const detail::Lattice box{.count = array.layout.indices_of(block).count};
      Buffer values = part_of(array, *contents, box);
      if (values.empty()) values = workspace::zero_block(box.size() * array.element_size);
      sum += XXH3_64bits_withSeed(values.data(), values.size(),
                                  block ^ std::rotl(number(array.spec.id), 32));
    }
  }
  return sum;
}

void digest_for_caller(Service& service, const DigestBlocks& request, Done<std::uint64_t> done) {
  const OpenWorkspace* open = service.workspaces().find(request.after);
  if (open == nullptr || open->workspace->array(request.slot) == nullptr)
    return done(no_longer_here());
  const auto sum = std::make_shared<Result<std::uint64_t>>(0);
  service.host().loop.offload(
      [sum, request, workspace = open->workspace] { *sum = digest_in(*workspace, request); },
      [sum, done = service.begin_transfer(request.after, std::move(done))] { done(*sum); });
}

}  // namespace

void serve_reads(Service& service) {
  service.serve_when_connected<ReadBoxes>(std::bind_front(read_for_caller, std::ref(service)));
  service.serve<DigestBlocks>(std::bind_front(digest_for_caller, std::ref(service)));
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
