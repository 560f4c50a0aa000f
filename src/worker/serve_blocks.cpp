#include "worker/serve_blocks.hpp"

namespace tarn::worker {
namespace {

Status no_such_element() {
  return fault(Code::kInvalid, "a worker was asked for elements that no array has");
}

Buffer part_of(const workspace::OpenArray& array, const Buffer& block, const detail::Lattice& box) {
  const MutableBuffer part(box.size() * array.element_size);
  layout::copy(block.data(), {array.spec.layout.block, box}, part.data(),
               layout::Selection::packed(box.count), array.element_size);
  return part.freeze();
}

// Gives the values, or else the blocks that must be brought to hand first.
Result<Buffer> gather(const View& view, const Gather& request, std::set<BlockNumber>& missing) {
  const Bytes addresses = request.addresses.bytes();
  const workspace::OpenArray& array = *view.array;
  const AddressForm form(array);
  const std::size_t count = addresses.size() / form.size;
  const MutableBuffer values(count * sizeof(Bits));
  auto* out = reinterpret_cast<Bits*>(values.data());
  const std::uint64_t blocks = array.layout.block_count();
  const std::size_t elements = array.shape.elements();
  // Finding every address first leaves the second loop free to have many cache misses in flight.
  const std::byte* in = addresses.data();
  for (std::size_t k = 0; k < count; ++k) {
    const layout::Place place = form.unpack(in);
    if (place.block >= blocks || place.offset >= elements) return no_such_element();
    const std::byte* block = view.find(place.block);
    if (block == nullptr) missing.insert(place.block);
    out[k] = reinterpret_cast<std::uintptr_t>(block) + place.offset * array.element_size;
  }
  if (!missing.empty()) return Buffer();
  for (std::size_t k = 0; k < count; ++k)
    out[k] = array.load(reinterpret_cast<const std::byte*>(out[k]), 0);
  return values.freeze();
}

Result<Buffer> gather(const View& view, const FetchParts& request, std::set<BlockNumber>& missing) {
  const workspace::OpenArray& array = *view.array;
  std::vector<FetchParts::Part> parts(request.parts.size() / sizeof(FetchParts::Part));
  const std::byte* in = request.parts.data();
  std::size_t bytes = 0;
  for (FetchParts::Part& part : parts) {
    part = detail::unpack<FetchParts::Part>(in);
    const detail::Lattice box = part.box();
    if (part.block >= array.layout.block_count() || !array.has_box(box.first, box.count) ||
        bytes > kMaxPackedBytes)
      return no_such_element();
    bytes += box.size() * array.element_size;
    if (view.find(part.block) == nullptr) missing.insert(part.block);
  }
  if (!missing.empty()) return Buffer();
  const MutableBuffer values(bytes);
  std::byte* out = values.data();
  for (const FetchParts::Part& part : parts) {
    const detail::Lattice box = part.box();
    layout::copy(view.find(part.block), {array.spec.layout.block, box}, out,
                 layout::Selection::packed(box.count), array.element_size);
    out += box.size() * array.element_size;
  }
  return values.freeze();
}

template <class Request>
void answer(const std::shared_ptr<Launch>& launch, const Request& request, Time arrived,
            Done<Gather::Reply> done) {
  std::set<BlockNumber> missing;
  Result<Buffer> values = gather(*launch->view(request.slot), request, missing);
  if (!values.ok()) return done(values.status());
  if (missing.empty()) return done(Gather::Reply{launch->load_since(arrived), std::move(*values)});

  const auto waiting = std::make_shared<std::pair<std::size_t, Status>>(missing.size(), Status{});
  for (const BlockNumber block : missing) {
    launch->obtain({request.slot, block}, std::nullopt, [=](const Result<Nothing>& result) {
      if (!result.ok()) waiting->second = result.status();
      if (--waiting->first > 0) return;
      waiting->second.ok() ? answer(launch, request, arrived, done) : done(waiting->second);
    });
  }
}

}  // namespace

void serve(const std::shared_ptr<Launch>& launch, const Gather& request, Done<Gather::Reply> done) {
  if (launch->view(request.slot) == nullptr) return done(no_such_element());
  answer(launch, request, launch->host().loop.now(), std::move(done));
}

void serve(const std::shared_ptr<Launch>& launch, const FetchParts& request,
           Done<FetchParts::Reply> done) {
  if (launch->view(request.slot) == nullptr) return done(no_such_element());
  answer(launch, request, launch->host().loop.now(), std::move(done));
}

void serve(const std::shared_ptr<Launch>& launch, const FetchBlock& request,
           Done<FetchBlock::Reply> done) {
  const View* view = launch->view(request.slot);
  if (view == nullptr || request.block >= view->array->layout.block_count() ||
      (request.box && !view->array->has_box(request.box->first, request.box->second)))
    return done(no_such_element());
  const workspace::BlockKey key{request.slot, request.block};
  launch->obtain(
      key, std::nullopt,
      [launch, key, box = request.box, done = std::move(done),
       arrived = launch->host().loop.now()](const Result<Nothing>& result) {
        if (!result.ok()) return done(result.status());
        Buffer contents = launch->contents(key);
        if (workspace::is_zero_block(contents)) {
          contents = {};
        } else if (box) {
          contents = part_of(*launch->view(key.first)->array, contents, {box->first, box->second});
        }
        done(FetchBlock::Reply{launch->load_since(arrived), std::move(contents)});
      });
}

}  // namespace tarn::worker
