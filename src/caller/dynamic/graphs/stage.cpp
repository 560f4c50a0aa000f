#include "caller/dynamic/graphs/stage.hpp"

#include <algorithm>
#include <atomic>
#include <memory>

#include "caller/dynamic/graphs/request.hpp"
#include "caller/library/body_boxes.hpp"
#include "caller/library/interpreters.hpp"
#include "tarn/loops.hpp"

namespace tarn::dynamic {
namespace {

using detail::unpack;

Order order_in(const std::string& packed) {
  const auto* in = reinterpret_cast<const std::byte*>(packed.data());
  return {unpack<Index>(in), unpack<std::vector<Index>>(in), unpack<std::vector<Order::Input>>(in),
          unpack<std::string>(in)};
}

void write_values(const library::BoxValues& one) {
  library::write_box(one.slot, one.box, one.values);
}

class Service {
 public:
  Service(const Stage& stage, Order order) : stage_(stage), order_(std::move(order)) {}

  void run() {
    for (const std::string* text : {&stage_.common, &order_.code}) {
      send(std::ssize(*text));
      interpreter_.send(std::as_bytes(std::span(*text)));
    }
    Request request;
    while ((request = next_request()).kind > Request::Kind::kFailed) send(answer(request));
    const std::span<std::byte> said = interpreter_.shared(request.offset, request.size);
    const std::string failure(reinterpret_cast<const char*>(said.data()), said.size());
    interpreter_.give_back();
    if (request.kind != Request::Kind::kDone) throw Error(failure);
    shelf_.finish();
  }

 private:
  void send(Index number) { interpreter_.send(std::as_bytes(std::span(&number, 1))); }

  Request next_request() {
    Request request;
    interpreter_.receive(std::as_writable_bytes(std::span(&request, 1)));
    return request;
  }

  Index answer(const Request& request) {
    using enum Request::Kind;
    const std::span<std::byte> bytes = interpreter_.shared(request.offset, request.size);
    if (request.kind == kRead) {
      library::read_box(stage_.arrays.at(request.subject).slot(), request.box, bytes);
    } else if (request.kind == kWrite) {
      library::write_box(stage_.arrays.at(request.subject).slot(), request.box, bytes);
    } else if (request.kind == kMeasure) {
      const auto input =
          std::ranges::lower_bound(order_.taken, request.subject, {}, &Order::Input::value);
      measured_ = order_.taken.at(input - order_.taken.begin()).place;
      entry_ = stage_.shelves.entry_of(measured_, library::read_box);
    } else if (request.kind == kTake) {
      stage_.shelves.take(measured_.shelf, entry_, bytes, library::read_box);
    } else {
      shelf_.add(std::ranges::lower_bound(order_.kept, request.subject) - order_.kept.begin(),
                 bytes);
    }
    return entry_.bytes;
  }

  const Stage& stage_;
  const Order order_;
  library::Interpreter interpreter_{stage_.command};
  ShelfWriter shelf_{stage_.shelves, order_.shelf, order_.kept.size(), write_values};
  Shelved measured_;  // Last, and so the one that is taken next.
  Shelves::Entry entry_;
};

struct StageBody {
  Stage stage;
  std::shared_ptr<std::atomic_flag> has_freed = std::make_shared<std::atomic_flag>();

  static StageBody unpacked(const std::byte*& in) {
    return {{unpack<std::string>(in), unpack<std::string>(in), unpack<std::vector<Array>>(in),
             unpack<Shelves>(in), unpack<Index>(in), unpack<Index>(in), unpack<Index>(in),
             unpack<std::vector<std::uint8_t>>(in)}};
  }

  void free_dead_shelves() const {
    for (const Shelves::Store& store : {stage.shelves.small, stage.shelves.large}) {
      library::free_blocks(store.slot, [&](BlockNumber block) {
        const std::size_t shelf = block / store.blocks;
        return (stage.is_dead[shelf / 8] >> shelf % 8 & 1) != 0;
      });
    }
  }

  [[gnu::noinline]] void operator()(const Point<1>& index) const {
    library::run_apart([&] {
      if (!has_freed->test_and_set()) free_dead_shelves();
      const Shelved place{index[0] % stage.shares * stage.shelves_in_share,
                          stage.first_order + index[0] / stage.shares};
      const std::string order = stage.shelves.value_of(place, library::read_box);
      if (!order.empty()) Service(stage, order_in(order)).run();
    });
  }
};

constexpr detail::Kernel kStage{.load = detail::load<StageBody>,
                                .unload = detail::unload<StageBody>,
                                .run_row = detail::run_row<1, StageBody, void>,
                                .has_long_iterations = true,
                                .works_by_rows = true};

}  // namespace

std::string Order::packed() const {
  const std::vector<std::byte> bytes = detail::packed(shelf, kept, taken, code);
  std::string words(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  words.resize((words.size() + sizeof(Index) - 1) / sizeof(Index) * sizeof(Index));
  return words;
}

void Stage::run(const std::string& what, Index rounds) const {
  library::run_dealt(what, kStage, shares, rounds,
                     detail::packed(command, common, arrays, shelves, shares, shelves_in_share,
                                    first_order, is_dead));
}

}  // namespace tarn::dynamic
