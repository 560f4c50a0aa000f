#include "worker/launch/block_transfer.hpp"

#include <algorithm>

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// Less would not repay fitting its predictors, or two changes of thread.
constexpr std::size_t kLeastBytesToOffload = std::size_t{64} << 10;
// The loop can't pack halos as fast as so many threads want them.
constexpr std::uint32_t kLeastThreadsToOffload = 4;

detail::Lattice box_wanted(const workspace::OpenArray& array, const FetchBlock& request) {
  const auto [first, count] = request.box.value_or(std::pair(Point4{}, array.spec.layout.block));
  return {first, count};
}

codec::BlockShape shape_wanted(const workspace::OpenArray& array, const FetchBlock& request) {
  codec::BlockShape shape{array.spec.type};
  std::ranges::copy(box_wanted(array, request).count, shape.extents.begin());
  return shape;
}

bool is_on_another_machine(const Host& host, NodeId node) {
  const std::vector<catalog::Member>& members = host.store.map().members;
  const auto own = std::ranges::find(members, host.self.node, &catalog::Member::id);
  const auto other = std::ranges::find(members, node, &catalog::Member::id);
  return own != members.end() && other != members.end() && own->machine != other->machine;
}

void decode_part(const std::shared_ptr<Launch>& launch, const codec::BlockShape& shape,
                 Buffer encoded, std::function<void(Buffer)> done) {
  const auto values = std::make_shared<Result<Buffer>>(Buffer());
  launch->host().loop.offload(
      [values, shape, encoded = std::move(encoded)] {
        const MutableBuffer decoded(shape.bytes());
        const Status status = codec::decode(shape, encoded.bytes(), decoded.bytes());
        *values = status.ok() ? Result<Buffer>(decoded.freeze()) : status;
      },
      [launch, values, done = std::move(done)] {
        values->ok() ? done(std::move(**values)) : launch->give_up(values->status());
      });
}

void prepare_part(const std::shared_ptr<Launch>& launch, const FetchBlock& request, Buffer block,
                  std::function<void(Buffer)> done) {
  Host& host = launch->host();
  const workspace::OpenArray& array = *launch->blocks().view(request.slot)->array;
  const codec::BlockShape shape = shape_wanted(array, request);
  const detail::Lattice box = box_wanted(array, request);
  const bool packs_much = shape.bytes() >= kLeastBytesToOffload && shape.bytes() < block.size() &&
                          host.threads >= kLeastThreadsToOffload;
  if (workspace::is_zero_block(block) || !(request.encoded || packs_much))
    return done(part_of(array, block, box));
  const auto encoder = request.encoded ? host.encoders.take(shape) : nullptr;
  const auto part = std::make_shared<Buffer>();
  host.loop.offload(
      [&array, box, block = std::move(block), shape, encoder, part] {
        *part = part_of(array, block, box);
        if (encoder) *part = encoder->encode(shape, part->bytes());
      },
      [launch, shape, encoder, part, done = std::move(done)] {
        if (encoder) launch->host().encoders.give_back(shape, encoder);
        done(std::move(*part));
      });
}

}  // namespace

Buffer part_of(const workspace::OpenArray& array, const Buffer& block, const detail::Lattice& box) {
  if (workspace::is_zero_block(block)) return {};
  if (box.count == array.spec.layout.block) return block;
  const MutableBuffer part(box.size() * array.element_size);
  layout::copy(block.data(), {array.spec.layout.block, box}, part.data(),
               layout::Selection::packed(box.count), array.element_size);
  return part.freeze();
}

template <class Message>
void fetch_block(Launch& launch, NodeId source, Message request, std::function<void(Buffer)> done) {
  const codec::BlockShape shape = shape_wanted(*launch.blocks().view(request.slot)->array, request);
  request.encoded =
      shape.bytes() >= kLeastBytesToOffload && is_on_another_machine(launch.host(), source);
  launch.call<Message>(source, request,
                       [&launch, shape, encoded = request.encoded, done = std::move(done)](
                           FetchBlock::Reply reply, Duration) {
                         if (!encoded || reply.contents.empty())
                           return done(std::move(reply.contents));
                         decode_part(launch.shared_from_this(), shape, std::move(reply.contents),
                                     done);
                       });
}

template void fetch_block(Launch&, NodeId, FetchBlock, std::function<void(Buffer)>);
template void fetch_block(Launch&, NodeId, FetchHalo, std::function<void(Buffer)>);

void serve(const std::shared_ptr<Launch>& launch, const FetchBlock& request,
           Done<FetchBlock::Reply> done) {
  const View* view = launch->blocks().view(request.slot);
  if (view == nullptr || request.block >= view->array->layout.block_count() ||
      (request.box && !view->array->has_box(request.box->first, request.box->second)) ||
      (request.encoded && !codec::is_valid(shape_wanted(*view->array, request))))
    return done(fault(Code::kInvalid, "a worker was asked for elements that no array has"));
  const auto reply = [launch, done, arrived = launch->host().loop.now()](Buffer contents) {
    done(FetchBlock::Reply{launch->load_since(arrived), std::move(contents)});
  };
  launch->blocks().obtain({request.slot, request.block}, std::nullopt,
                          [launch, request, reply, done](const Result<Buffer>& block) {
                            block.ok() ? prepare_part(launch, request, *block, reply)
                                       : done(block.status());
                          });
}

}  // namespace tarn::worker
