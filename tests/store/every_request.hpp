// A program that sends every kind of request, as a start for mutating them.
#pragma once

#include "store/fixture.hpp"

namespace tarn::store {

class EveryRequest : public StoreTest {
 protected:
  static constexpr GroupId kFirst{0};
  static constexpr GroupId kSecond{1};

  // Sends every kind of request that a program does.
  void use(const Caller& caller, ArrayId array) {
    ASSERT_THAT(fill(caller, array, kFirst, 5), IsOk());
    ASSERT_THAT(add(caller, array, kFirst, 2), Gives(5));
    const Scope scope{{array, {kFirst, kSecond}}};
    ASSERT_THAT(run(caller, &Client::lock, scope), IsOk());
    const auto snapshot =
        run(caller, &Client::snapshot, scope, blocks::HandleLengths{}, std::optional<CallId>());
    ASSERT_THAT(read_at(caller, *snapshot, array, kFirst), Gives(7));
    world.run_for(1s);
    const Transaction both = caller.client.begin(kFirst, "name " + std::to_string(number(array)));
    ASSERT_THAT(run(caller, &Client::commit, patching(both, array, {kFirst, kSecond}, 9)), IsOk());
    ASSERT_THAT(run(caller, &Client::settle, both.name), Gives(true));
    ASSERT_THAT(run(caller, &Client::list, std::string()), IsOk());
    world.run_for(1s);
  }

  std::vector<net::Request> record_every_request(const Caller& caller) {
    std::vector<net::Request> requests;
    world.on_request = [&](sim::Process& sender, const net::Request& request) {
      if (&sender == &caller.process) requests.push_back(request);
    };
    use(caller, create(caller, "a"));
    world.on_request = nullptr;
    return requests;
  }
};

}  // namespace tarn::store
