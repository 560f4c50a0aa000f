// A real cluster with two users, of whom Ann has the array "a".
#pragma once

#include "cli/checks.hpp"

namespace tarn::testing {

class TwoUsers : public ::testing::Test {
 protected:
  static constexpr const char* kSum = "262144\n";

  explicit TwoUsers(const std::string& memory = "64M") : cluster{3, {"--memory", memory}} {}

  void SetUp() override { ASSERT_THAT(run(tenant(ann, "create", "a")), succeeds()); }

  static Command tenant(const std::string& user, const std::string& verb,
                        const std::string& array) {
    return {{built("tenant"), verb, array}, {{"TARN_CLUSTER", user}}};
  }

  static Outcome tarn_as(const std::string& user, std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), built("tarn"));
    return run({std::move(arguments), {{"TARN_CLUSTER", user}}});
  }

  // Waits until `tarn status` shows a loop running.
  bool runs_a_loop() const {
    return eventually(
        [&] { return cluster.tarn({"status"}).out.find("forall") != std::string::npos; });
  }

  LocalCluster cluster;
  // Their values of TARN_CLUSTER.
  std::string ann = cluster.issue_key("ann");
  std::string bob = cluster.issue_key("bob");
};

}  // namespace tarn::testing
