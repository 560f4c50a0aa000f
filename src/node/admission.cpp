#include "node/admission.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace tarn::node {
namespace {

// What a class keeps of the time and the memory of the next higher one that is at work.
constexpr double kLowerClassPart = 1.0 / 10;
constexpr double kWeightOfWaiter = 1e-6;
// A program counts in full if its appetite is at least this part of the largest.
constexpr double kFullAppetite = 1.0 / 3;
constexpr double kLeastCount = 1.0 / 16;

using Positions = std::vector<std::size_t>;

// Users take turns, and so do each user's programs. A program renews its ticket to end its turn.
Positions in_order_of_turns(const std::vector<Claim>& claims, Positions queue) {
  std::ranges::sort(queue, {}, [&](std::size_t k) {
    return std::pair(claims[k].demand.ticket, claims[k].program);
  });
  std::map<std::string_view, std::pair<std::size_t, std::uint64_t>> users;
  std::vector<std::size_t> rounds(claims.size());
  for (const std::size_t k : queue) {
    auto& [programs, newest_ticket] = users[claims[k].user];
    rounds[k] = programs++;
    newest_ticket = claims[k].demand.ticket;
  }
  std::ranges::stable_sort(
      queue, {}, [&](std::size_t k) { return std::pair(rounds[k], users[claims[k].user].second); });
  return queue;
}

// Those that need no more than an equal part never wait, and brief ones are taken to do with that.
// The others are let in from the head of the queue, and at least two of them, since a program can
// do with less than it wants.
Positions fitting(const std::vector<Claim>& claims, const Positions& queue, std::uint64_t room) {
  const std::uint64_t equal_part = room / queue.size();
  const auto never_waits = [&](std::size_t k) {
    return claims[k].need <= equal_part || claims[k].is_brief;
  };
  Positions admitted;
  for (const std::size_t k : queue) {
    if (!never_waits(k)) continue;
    admitted.push_back(k);
    room -= std::min(claims[k].need, equal_part);
  }
  const std::uint64_t most = room / 2;
  for (const std::size_t k : queue) {
    if (never_waits(k)) continue;
    if (std::min(claims[k].need, most) > room) break;
    admitted.push_back(k);
    room -= std::min(claims[k].need, most);
  }
  return admitted;
}

// Each user gets the same time, and `at_once` programs work on average, or fewer.
void set_paces(const std::vector<Claim>& claims, const Positions& admitted, double at_once,
               std::vector<Grant>& grants) {
  std::map<std::string_view, double> programs;
  for (const std::size_t k : admitted) ++programs[claims[k].user];
  double each_user = at_once / static_cast<double>(programs.size());
  for (const auto& [user, count] : programs) each_user = std::min(each_user, count);
  for (const std::size_t k : admitted)
    grants[k].weight = grants[k].pace = each_user / programs[claims[k].user];
}

// A program that takes little of the node, as it is small or waits for other nodes, counts as only
// a part of one. The time that it would leave unused goes to all.
void raise_paces(const std::vector<Claim>& claims, const Positions& admitted, double at_once,
                 std::vector<Grant>& grants) {
  double full = 0;
  for (const std::size_t k : admitted)
    full = std::max(full, claims[k].appetite.value_or(0) * kFullAppetite);
  std::map<std::string_view, double> counts;
  std::map<std::string_view, double> programs;
  for (const std::size_t k : admitted) {
    const double appetite = claims[k].appetite.value_or(full);
    counts[claims[k].user] += appetite < full ? std::max(appetite / full, kLeastCount) : 1;
    ++programs[claims[k].user];
  }
  std::multiset<double> rising;
  for (const auto& [user, count] : counts) rising.insert(count);
  while (rising.size() > 1 && *rising.begin() * static_cast<double>(rising.size()) < at_once)
    at_once -= rising.extract(rising.begin()).value();
  double each_user = at_once / static_cast<double>(rising.size());
  for (const auto& [user, count] : programs) each_user = std::min(each_user, count);
  for (const std::size_t k : admitted)
    grants[k].pace = std::min(each_user / counts[claims[k].user], 1.0);
}

// Light loads are never paced, but have only their class's part of the memory. Gives what they
// hold.
std::uint64_t weigh_light_loads(const std::vector<Claim>& claims, std::vector<Grant>& grants) {
  ProgramClass top = ProgramClass::kBackground;
  for (const Claim& claim : claims)
    if (claim.demand.load == Load::kHeavy) top = std::max(top, claim.demand.program_class);
  std::uint64_t held = 0;
  Positions lower;
  for (std::size_t k = 0; k < claims.size(); ++k) {
    if (claims[k].demand.load == Load::kHeavy) continue;
    held += claims[k].need;
    if (claims[k].demand.program_class < top) lower.push_back(k);
  }
  for (const std::size_t k : lower)
    grants[k].weight = kLowerClassPart / static_cast<double>(lower.size());
  return held;
}

}  // namespace

double next_at_once(double at_once, double busy, std::size_t programs) {
  const double factor = busy < 0.5 ? 1.25 : busy > 0.7 ? 0.5 : 1;
  return std::max(std::min(at_once * factor, static_cast<double>(programs)), kFewestAtOnce);
}

std::vector<Grant> admit(const std::vector<Claim>& claims, std::uint64_t memory_bytes,
                         double at_once) {
  std::vector<Grant> grants(claims.size());
  std::uint64_t room = memory_bytes - std::min(weigh_light_loads(claims, grants), memory_bytes / 4);
  std::map<ProgramClass, Positions, std::greater<>> classes;
  for (std::size_t k = 0; k < claims.size(); ++k)
    if (claims[k].demand.load == Load::kHeavy) classes[claims[k].demand.program_class].push_back(k);

  double part = 1;
  std::optional<std::size_t> above;
  for (const auto& [program_class, members] : classes) {
    const Positions queue = in_order_of_turns(claims, members);
    if (above)
      room = std::max(room, static_cast<std::uint64_t>(part * static_cast<double>(memory_bytes)));
    const Positions admitted = memory_bytes == 0 ? queue : fitting(claims, queue, room);
    for (const std::size_t k : queue)
      grants[k] = {0, kWeightOfWaiter, above.value_or(admitted.back())};
    for (const std::size_t k : admitted) {
      grants[k] = {.behind = above, .is_awaited = admitted.size() < queue.size()};
      room -= std::min(room, claims[k].need);
    }
    set_paces(claims, admitted, above ? part : at_once, grants);
    if (!above) raise_paces(claims, admitted, at_once, grants);
    above = above.value_or(queue.front());
    part *= kLowerClassPart;
  }
  return grants;
}

}  // namespace tarn::node
