// Sends one launch's parcels through the router, and takes in those that come.
#pragma once

#include <optional>

#include "worker/once.hpp"
#include "worker/protocol/parcels.hpp"
#include "worker/protocol/silence.hpp"
#include "worker/protocol/writes.hpp"

namespace tarn::worker {

class Launch;

// It lives on the loop's thread.
class Courier {
 public:
  explicit Courier(Launch& launch) : launch_(launch) {}

  // The exchange hears of each bundle's arrival, unless the launch is given up.
  void send(std::vector<exchange::Parcel> parcels);
  void accept(const SendBundle& request, Done<> done);
  void accept(Deliver delivery, Done<> done);
  // Carries out this worker's part of a plan.
  void follow(placement::Plan plan);
  // Refuses all that is under way.
  void close();

 private:
  struct Intake;

  void transmit(NodeId node, exchange::Bundle bundle, Task arrived);
  Status unpack(const exchange::Parcel& parcel, Intake& intake);
  Status admit(std::vector<workspace::BlockWrites> writes, Intake& intake);
  void finish(Intake intake, Done<> done);
  void move(const placement::Transfer& move);
  void lend(const placement::Transfer& loan);

  Launch& launch_;
  std::optional<exchange::Router> router_;  // Made when it is first needed.
  Once<Nothing> requests_;
  bool is_closed_ = false;
};

}  // namespace tarn::worker
