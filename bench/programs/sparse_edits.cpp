// Runs 500 small loops in one step. Each reads and changes 300 scattered accounts of a big ledger.
// A loop touches only a few elements of each block, and the next one reads those blocks again.
#include "common.hpp"

int main() {
  tarn::remove("sparse_edits/balance");
  constexpr Index kAccounts = sized(2'000'000, 20'000'000), kPayments = sized(30, 300),
                  kBatches = 500;
  const auto balance = tarn::create<Index>("sparse_edits/balance", Domain{kAccounts});
  tarn::forall(balance.domain(), [=](Index a) { balance(a) = Index(scramble(a) % 1000); });
  std::vector<Index> wanted = balance.get();
  const auto account = [](Index batch, Index k, Index side) {
    return Index(scramble((batch * kPayments + k) * 2 + side) % kAccounts);
  };

  const double cluster = seconds([&] {
    tarn::step([&] {
      for (Index batch = 0; batch < kBatches; ++batch)
        tarn::forall(Domain{kPayments}, [=](Index k) {
          balance(account(batch, k, 0)) += Index(balance(account(batch, k, 1))) % 7;
        });
    });
  });

  const double one_core = seconds([&] {
    std::vector<Index> amount(kPayments);
    for (Index batch = 0; batch < kBatches; ++batch) {
      for (Index k = 0; k < kPayments; ++k) amount[k] = wanted[account(batch, k, 1)] % 7;
      for (Index k = 0; k < kPayments; ++k) wanted[account(batch, k, 0)] += amount[k];
    }
  });

  const bool right = balance.get() == wanted;
  tarn::remove("sparse_edits/balance");
  return verdict("sparse_edits", cluster, one_core, right ? 0 : 1);
}
