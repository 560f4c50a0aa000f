#include "caller/loops/digests.hpp"

#include "worker/read_boxes.hpp"

namespace tarn::loops {
namespace {

constexpr std::size_t kBytesInDigest = std::size_t{8} << 20;  // One thread hashes them.
constexpr std::size_t kDigestsAtOnce = 8;                     // At each home.

struct HomesDigests {
  std::vector<worker::DigestBlocks> requests;
  std::size_t bytes = 0;  // In the last.
};

void address_digests(WorkerGroup& workers, const workspace::OpenArray& array, const RangeSet& set,
                     std::map<NodeId, HomesDigests>& homes) {
  for (const auto& [begin, end] : set.runs()) {
    for (BlockNumber block = begin; block < std::min(end, array.layout.block_count()); ++block) {
      if (!workers.snapshot().index_of(array.layout.group_of(block))) continue;  // Out of reach.
      auto& [requests, bytes] = homes[workers.homes().home_of(array.layout, block)];
      if (requests.empty() || requests.back().slot != array.spec.slot || bytes >= kBytesInDigest) {
        requests.push_back({workers.ref_to(workers.next_launch()), array.spec.slot});
        bytes = 0;
      }
      requests.back().blocks.add(block);
      bytes += array.shape.bytes();
    }
  }
}

}  // namespace

worker::Outcome add_digests(WorkerGroup& workers, const blocks::BlockSets& sets,
                            std::uint64_t& sum) {
  std::map<NodeId, HomesDigests> homes;
  for (const workspace::ArraySpec& spec : workers.snapshot().spec().arrays)
    if (const auto set = sets.find(spec.id); set != sets.end())
      address_digests(workers, *workers.snapshot().array(spec.slot), set->second, homes);
  const ProgramId program = workers.incarnations().program;
  for (std::size_t first = 0;; first += kDigestsAtOnce) {
    std::vector<net::Request> round;
    for (const auto& [node, home] : homes)
      for (std::size_t k = first; k < std::min(first + kDigestsAtOnce, home.requests.size()); ++k)
        round.push_back(net::request({node, program}, home.requests[k]));
    if (round.empty()) return {};
    worker::Outcome outcome = workers.call_each<std::uint64_t>(
        std::move(round), [&](std::size_t, std::uint64_t part, worker::Outcome&) { sum += part; });
    if (!outcome.status.ok()) return outcome;
  }
}

}  // namespace tarn::loops
