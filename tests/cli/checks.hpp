// What the tests of `tarn` share.
#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/local_cluster.hpp"

namespace tarn::testing {

inline Outcome tarn(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), built("tarn"));
  return run({std::move(arguments)});
}

inline auto succeeds() { return ::testing::Field(&Outcome::exit_code, 0); }

inline auto fails_saying(const std::string& words) {
  return ::testing::AllOf(::testing::Field(&Outcome::exit_code, ::testing::Gt(0)),
                          ::testing::Field(&Outcome::exit_code, ::testing::Lt(128)),
                          ::testing::Field(&Outcome::err, ::testing::HasSubstr(words)));
}

inline nlohmann::json status_of(const std::filesystem::path& folder) {
  const Outcome outcome = tarn({"status", "--json", "--dir", folder});
  EXPECT_THAT(outcome, succeeds());
  return nlohmann::json::parse(outcome.out);
}

// Each node's state, as in "up down up".
inline std::string states_of(const std::filesystem::path& folder) {
  const nlohmann::json status = status_of(folder);
  std::string states;
  for (const auto& node : status.at("nodes")) {
    states += (states.empty() ? "" : " ") + node.at("state").get<std::string>();
  }
  return states;
}

}  // namespace tarn::testing
