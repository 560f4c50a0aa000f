#include "store/catalog/allowances.hpp"

namespace tarn::catalog {
namespace {

// A node may have the saved blocks, two overlapped steps, and a try that a fault has cut short.
constexpr std::uint64_t kVersionsAllowed = 4;
constexpr std::uint64_t kLeastAllowance = std::uint64_t{1} << 20;
// Its peers admit uploads too, and copy them here.
constexpr std::uint64_t kSharesOfCredit = 3;
constexpr Duration kBetweenMeasurements = std::chrono::milliseconds(100);

}  // namespace

Status Allowances::admit(const std::string& user, const CallId& call, std::uint64_t bytes,
                         bool commits) {
  const auto found = cache_.map().users.find(user);
  if (found == cache_.map().users.end() || !found->second.quota_bytes) return {};
  const std::uint64_t quota = std::max(*found->second.quota_bytes, kLeastAllowance);
  Account& account = accounts_[user];
  if (std::exchange(account.quota, quota) != quota)
    account.credit = account.foremosts_credit = quota / 2;
  std::uint64_t& credit = call == account.foremost ? account.foremosts_credit : account.credit;
  const bool is_admitted = commits ? !account.has_saved_too_much : credit > 0;
  credit -= std::min(credit, bytes);
  if (credit < quota / 4 && !std::exchange(account.is_measuring, true)) measure(user, account);
  if (is_admitted) return {};
  return fault(Code::kBusy, "{} has far more on a node than their quota, saved or not", user);
}

void Allowances::measure(const std::string& user, Account& account) {
  router_.call(ReadWritable{user}, [this, user, &account](const Result<blocks::Writable>& arrays) {
    scheduler_.after(kBetweenMeasurements, [&account] { account.is_measuring = false; });
    if (!arrays.ok()) return;
    const std::uint64_t most = kVersionsAllowed * std::clamp(arrays->bytes, kLeastAllowance,
                                                             UINT64_MAX / kVersionsAllowed);
    const blocks::Holding held = measure_(cache_.map().number_of(user), *arrays);
    std::uint64_t all = held.saved;
    std::pair<std::uint64_t, CallId> foremost;
    for (const auto& [call, bytes] : held.unsaved) {
      all += bytes;
      foremost = std::max(foremost, {bytes, call});
    }
    account.credit = (most - std::min(most, all)) / kSharesOfCredit;
    account.foremost = foremost.second;
    account.foremosts_credit =
        (most - std::min(most, held.saved + foremost.first)) / kSharesOfCredit;
    account.has_saved_too_much = held.saved > most;
  });
}

}  // namespace tarn::catalog
