#include "store/catalog/allowances.hpp"

namespace tarn::catalog {
namespace {

// A step may have a spill, its uploads, and the same of the step before it.
constexpr double kVersionsAllowed = 4;
constexpr double kReplicasOfABlock = 3;
// For uneven layouts, and for work on arrays that the user may only read.
constexpr std::uint64_t kDiskPerMargin = 16;
constexpr std::uint64_t kLeastMargin = std::uint64_t{16} << 20;  // A spill's first growth.
constexpr Duration kBetweenCounts = std::chrono::milliseconds(100);
constexpr std::size_t kMostAwaitingCount = 1024;

std::optional<std::uint64_t> quota_in(const ClusterMap& map, const std::string& user) {
  const auto found = map.users.find(user);
  return found == map.users.end() ? std::nullopt : found->second.quota_bytes;
}

}  // namespace

Allowances::Allowances(net::Transport& transport, NodeId self, const MapCache& cache,
                       const ServiceOptions& options)
    : scheduler_(transport.scheduler()),
      self_(self),
      cache_(cache),
      options_(options),
      router_(transport, cache.holders(), std::chrono::seconds(1)) {
  net::serve<GetUnsaved>(transport, [this](const net::Caller& caller, GetUnsaved, auto done) {
    BytesByUser all = measure();
    const UserNumber own = cache_.map().number_of(caller.user);
    done(caller.user.empty() ? all : BytesByUser{{own, all[own]}});
  });
}

BytesByUser Allowances::measure() const {
  BytesByUser all = options_.uploads();
  for (const auto& [user, bytes] : options_.workers_files())
    all[cache_.map().number_of(user)] += bytes;
  return all;
}

void Allowances::admit(const std::string& user, std::uint64_t bytes, Then then) {
  if (!quota_in(cache_.map(), user) || options_.disk_bytes() == 0) return then({});
  Account& account = accounts_[user];
  if (account.measured != Time::min() && take(user, account, bytes).ok()) return then({});
  if (account.measured + kBetweenCounts <= scheduler_.now()) {
    recount(user, account);
    if (take(user, account, bytes).ok()) return then({});
  }
  if (account.waiting.size() >= kMostAwaitingCount)
    return then(fault(Code::kBusy, "too many writes are waiting for a quota to be checked"));
  account.waiting.emplace_back(bytes, std::move(then));
  if (account.waiting.size() > 1) return;
  const auto judge = [this, user, &account](const Result<std::uint64_t>& writable) {
    if (writable.ok()) account.writable = *writable;
    recount(user, account);
    for (const auto& [wanted, answer] : std::exchange(account.waiting, {})) {
      const Status taken = take(user, account, wanted);
      answer(taken.ok() || writable.ok()
                 ? taken
                 : fault(Code::kNoMajority, "cannot ask the catalog about a quota: {}",
                         writable.status().message));
    }
  };
  scheduler_.after(kBetweenCounts, [=, this] { router_.call(ReadWritable{user}, judge); });
}

void Allowances::recount(const std::string& user, Account& account) {
  account.uploads = options_.uploads()[cache_.map().number_of(user)];
  account.measured = scheduler_.now();
}

Status Allowances::take(const std::string& user, Account& account, std::uint64_t bytes) const {
  const ClusterMap& map = cache_.map();
  const auto may_write =
      static_cast<double>(std::max(quota_in(map, user).value_or(UINT64_MAX), account.writable));
  const double part = std::min(1.0, kReplicasOfABlock / static_cast<double>(map.members.size()));
  const double most =
      kVersionsAllowed * part * may_write +
      static_cast<double>(std::max(options_.disk_bytes() / kDiskPerMargin, kLeastMargin));
  if (static_cast<double>(account.uploads + options_.workers_files()[user] + bytes) > most) {
    return fault(Code::kLimit,
                 "the temporaries and unsaved writes of {} would take over {} MiB on node {}, "
                 "which is what their quota allows. Run less at once, or ask the operator for a "
                 "larger quota",
                 user, static_cast<std::uint64_t>(most) >> 20, number(self_));
  }
  account.uploads += bytes;
  return {};
}

}  // namespace tarn::catalog
