#include "worker/launch/serve_blocks.hpp"

#include <algorithm>

namespace tarn::worker {
namespace {

Status no_such_element() {
  return fault(Code::kInvalid, "a worker was asked for elements that no array has");
}

// A reply that is being filled in. Items whose blocks are not at hand are put off, and each such
// block is then asked for once.
struct Gathering {
  MutableBuffer values;
  std::function<void(std::uint32_t item, const std::byte* block)> fill;
  absl::flat_hash_map<BlockNumber, std::vector<std::uint32_t>> put_off;
};

Result<Gathering> begin_gather(const View& view, const Buffer& addresses) {
  const workspace::OpenArray& array = *view.array;
  const AddressForm form(array);
  const std::size_t count = addresses.size() / form.size;
  Gathering answer{MutableBuffer(count * sizeof(Bits))};
  auto* out = reinterpret_cast<Bits*>(answer.values.data());
  const std::uint64_t blocks = array.layout.block_count();
  const std::size_t elements = array.shape.elements();
  // Finding every address first leaves the second loop free to have many cache misses in flight.
  const std::byte* in = addresses.data();
  for (std::size_t k = 0; k < count; ++k) {
    const layout::Place place = form.unpack(in);
    if (place.block >= blocks || place.offset >= elements) return no_such_element();
    const std::byte* block = view.find(place.block);
    if (block == nullptr) [[unlikely]] {
      answer.put_off[place.block].push_back(k);
      block = workspace::zero_block(0).data();
    }
    out[k] = reinterpret_cast<std::uintptr_t>(block) + place.offset * array.element_size;
  }
  for (std::size_t k = 0; k < count; ++k)
    out[k] = array.load(reinterpret_cast<const std::byte*>(out[k]), 0);
  answer.fill = [&array, form, out, addresses](std::uint32_t item, const std::byte* block) {
    const std::byte* address = addresses.data() + item * form.size;
    out[item] = array.load(block, form.unpack(address).offset);
  };
  return answer;
}

Result<Gathering> begin_parts(const View& view, const Buffer& boxes) {
  const workspace::OpenArray& array = *view.array;
  std::vector<std::pair<FetchParts::BoxOfBlock, std::size_t>> parts(boxes.size() /
                                                                    sizeof(FetchParts::BoxOfBlock));
  const std::byte* in = boxes.data();
  std::size_t bytes = 0;
  for (auto& [part, offset] : parts) {
    part = detail::unpack<FetchParts::BoxOfBlock>(in);
    const detail::Lattice box = part.box();
    if (part.block >= array.layout.block_count() || !array.has_box(box.first, box.count) ||
        bytes > kMaxPackedBytes)
      return no_such_element();
    offset = std::exchange(bytes, bytes + box.size() * array.element_size);
  }
  Gathering answer{MutableBuffer(bytes)};
  answer.fill = [&array, parts, out = answer.values.data()](std::uint32_t item,
                                                            const std::byte* block) {
    const detail::Lattice box = parts[item].first.box();
    layout::copy(block, {array.spec.layout.block, box}, out + parts[item].second,
                 layout::Selection::packed(box.count), array.element_size);
  };
  for (std::uint32_t item = 0; item < parts.size(); ++item) {
    const BlockNumber number = parts[item].first.block;
    const std::byte* block = view.find(number);
    block != nullptr ? answer.fill(item, block) : answer.put_off[number].push_back(item);
  }
  return answer;
}

void answer(const std::shared_ptr<Launch>& launch, Slot slot, const Buffer& wanted,
            Result<Gathering> (*begin)(const View&, const Buffer&), Done<Buffer> done) {
  const View* view = launch->blocks().view(slot);
  if (view == nullptr) return done(no_such_element());
  Result<Gathering> begun = begin(*view, wanted);
  if (!begun.ok()) return done(begun.status());
  if (begun->put_off.empty()) return done(begun->values.freeze());

  struct Waiting {
    Gathering answer;
    std::size_t blocks;
    Done<Buffer> done;
    Status status;
  };
  const std::size_t blocks = begun->put_off.size();
  const auto waiting =
      std::make_shared<Waiting>(Waiting{std::move(*begun), blocks, std::move(done)});
  for (const auto& [block, items] : waiting->answer.put_off) {
    const workspace::BlockKey key{slot, block};
    launch->blocks().obtain(key, std::nullopt, [=, items = &items](const Result<Buffer>& contents) {
      if (contents.ok()) {
        for (const std::uint32_t item : *items) waiting->answer.fill(item, contents->data());
        launch->blocks().take(key, *contents);
      } else {
        waiting->status = contents.status();
      }
      if (--waiting->blocks > 0) return;
      if (!waiting->status.ok()) return waiting->done(waiting->status);
      waiting->done(waiting->answer.values.freeze());
    });
  }
}

}  // namespace

void serve(const std::shared_ptr<Launch>& launch, const Gather& request, Done<Gather::Reply> done) {
  answer(
      launch, request.slot, request.addresses, begin_gather,
      [launch, arrived = launch->host().loop.now(), done = std::move(done)](Result<Buffer> values) {
        if (!values.ok()) return done(values.status());
        done(Gather::Reply{launch->load_since(arrived), std::move(*values)});
      });
}

void serve(const std::shared_ptr<Launch>& launch, const FetchParts& request,
           Done<FetchParts::Reply> done) {
  struct Gathered {
    std::vector<Buffer> values;
    std::size_t awaited;
    Done<FetchParts::Reply> done;
    Status status;
  };
  const std::size_t count = request.parts.size();
  if (count == 0) return done(no_such_element());
  const auto all =
      std::make_shared<Gathered>(Gathered{std::vector<Buffer>(count), count, std::move(done)});
  const Time arrived = launch->host().loop.now();
  for (std::size_t k = 0; k < count; ++k) {
    const auto& [slot, boxes] = request.parts[k];
    answer(launch, slot, boxes, begin_parts, [launch, arrived, all, k](Result<Buffer> values) {
      if (values.ok()) {
        all->values[k] = std::move(*values);
      } else {
        all->status = values.status();
      }
      if (--all->awaited > 0) return;
      if (!all->status.ok()) return all->done(all->status);
      all->done(FetchParts::Reply{launch->load_since(arrived), std::move(all->values)});
    });
  }
}

}  // namespace tarn::worker
