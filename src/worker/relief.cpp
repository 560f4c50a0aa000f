#include "worker/relief.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostRefusals = 8;
constexpr double kLeastLeftNs = 3e6;

}  // namespace

bool Relief::offer() {
  Launch& launch = run_.launch();
  if (is_offering_ || refused_.size() >= kMostRefusals || run_.guests().waiting() > 0) return false;
  std::vector<NodeId> busy = run_.visits().helpable();
  std::erase_if(busy, [&](NodeId node) { return refused_.contains(node); });
  if (busy.empty()) return false;
  const NodeId node = busy[run_.next_id() % busy.size()];
  is_offering_ = true;
  launch.call<OfferHelp>(node, {launch.ref(), launch.host().self.node},
                         [this, node, executor = &run_.executor(),
                          launch = launch.shared_from_this()](bool taken, Duration) {
                           executor->post(launch, [this, node, taken](Run&) {
                             is_offering_ = false;
                             if (!taken) refused_.insert(node);
                           });
                         });
  return true;
}

bool Relief::accept(NodeId helper) {
  Guests& guests = run_.guests();
  const Launch& launch = run_.launch();
  const Index waiting = guests.waiting();
  if (waiting == 0 || launch.has_failed()) return false;
  // The helper ends with this thread if it takes half of what is left once it can begin.
  const std::size_t bytes = launch.view(guests.slot())->array->shape.bytes();
  const double copy_ns = run_.model().copy_ns(bytes);
  const double visit_ns = guests.pace_ns();
  const double spare_ns = static_cast<double>(waiting) * visit_ns - copy_ns;
  const bool at_random = launch.message().policy.kind == placement::Policy::Kind::kRandom;
  // A block on disk must be read here whoever runs its visitors.
  if ((spare_ns < kLeastLeftNs || launch.is_on_disk(guests.slot())) && !at_random) return false;
  // A block's visitors must be worth its copy.
  auto shed = at_random ? guests.lobby().shed(1, waiting / 2)
                        : guests.lobby().shed(static_cast<Index>(copy_ns / visit_ns) + 1,
                                              static_cast<Index>(spare_ns / 2 / visit_ns));
  std::map<Party*, std::vector<std::pair<BlockNumber, Segment>>> by_party;
  for (const auto& [key, segment] : shed) by_party[segment.party].emplace_back(key.second, segment);
  for (auto& [party, segments] : by_party) forward(helper, *party, std::move(segments));
  return !shed.empty();
}

void Relief::forward(NodeId helper, Party& party,
                     std::vector<std::pair<BlockNumber, Segment>> segments) {
  std::vector<RunVisits::Stop> stops;
  Payload visitors;
  constexpr std::size_t kSize = sizeof(RunVisits::Visitor);
  for (const auto& [block, segment] : segments) {
    stops.push_back(
        {static_cast<std::uint32_t>(block), static_cast<std::uint32_t>(segment.count())});
    visitors.push_back(
        party.visits().visitors.slice(segment.next * kSize, segment.count() * kSize));
  }
  RunVisits visits = party.visits();
  visits.stops = Buffer::adopt(std::move(stops));
  visits.visitors = flatten(visitors);
  run_.visits().send(helper, visits,
                     [this, &party, segments = std::move(segments)](const RunVisits::Reply& reply) {
                       Index first = 0;
                       for (const auto& [block, segment] : segments) {
                         if (!run_.launch().has_failed())
                           party.take_back(reply, first, segment.next, segment.count());
                         first += segment.count();
                       }
                       run_.cursor().release(party.piece(), first);
                     });
}

}  // namespace tarn::worker
