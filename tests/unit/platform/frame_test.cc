#include "network/frame.h"

#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

std::string encode_frames(const std::vector<Message>& messages) {
  FrameWriter writer;
  for (const Message& message : messages) writer.append(message);
  std::string stream;
  while (writer.get_size() > 0) {
    const std::string_view bytes = writer.get_next_bytes().substr(0, 5000);
    stream += bytes;
    writer.consume(bytes.size());
  }
  return stream;
}

TEST(FrameTest, MessagesSurviveAnyFragmentation) {
  const std::vector<Message> messages = {{},
                                         {"body"},
                                         {"", Buffer("payload")},
                                         {"b", Buffer(std::string(70000, 'p'))},
                                         {std::string(70000, 'b')},
                                         {"droppable", Buffer(std::string(kPayloadSegmentBytes + 1, 'd')), true},
                                         {}};
  const std::string stream = encode_frames(messages);
  for (const size_t chunk_size : {1, 7, 12, 13, 4096, 1 << 20}) {
    FrameParser parser;
    size_t message_count = 0;
    for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
      for (std::string_view chunk = std::string_view(stream).substr(offset, chunk_size); !chunk.empty();) {
        ASSERT_OK_AND_ASSIGN(const std::optional<Message> message, parser.parse(chunk));
        if (!message) continue;
        EXPECT_EQ(message->body, messages.at(message_count).body);
        EXPECT_EQ(message->payload.get_view(), messages.at(message_count++).payload.get_view());
      }
    }
    EXPECT_EQ(message_count, messages.size());
  }
}

TEST(FrameTest, PayloadTailIsEncodedLikeOnePayload) {
  const std::string first(70000, '1');
  const std::string second(70000, '2');
  const Message gathered{
      .body = "body", .payload = Buffer(first), .payload_tail = {Buffer(second), Buffer("3"), Buffer(first)}};
  EXPECT_TRUE(encode_frames({gathered, {"next"}}) ==
              encode_frames({{"body", Buffer(first + second + "3" + first)}, {"next"}}));
}

TEST(FrameTest, NoFlippedBitYieldsMessage) {
  const std::string frame = encode_frames({{"body", Buffer("payload")}});
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string stream = frame + frame;
    stream[bit / 8] ^= 1 << bit % 8;
    std::string_view input = stream;
    const Result<std::optional<Message>> message = FrameParser().parse(input);
    EXPECT_TRUE(!message || !*message) << "bit=" << bit;
  }
}

TEST(FrameTest, PayloadDroppedAtAnyOffsetLeavesTheOtherMessagesIntact) {
  const Buffer payload(std::string(2 * kPayloadSegmentBytes + 1, 'p'));
  const std::vector<Message> messages = {{"first", payload, true}, {"second", payload}, {"third", payload, true}};
  const size_t first_marker_offset = kFrameHeaderBytes + messages[0].body.size();
  const size_t last_marker_offset = first_marker_offset + 2 * (kPayloadSegmentBytes + 4);
  for (size_t step = 0; step < 90; ++step) {
    const size_t drop_offset = step / 30 * kPayloadSegmentBytes + step % 30;
    FrameWriter writer;
    for (const Message& message : messages) writer.append(message);
    std::string stream;
    const auto send_until = [&](size_t end_offset) {
      while (writer.get_size() > 0 && stream.size() < end_offset) {
        const std::string_view bytes = writer.get_next_bytes().substr(0, end_offset - stream.size());
        stream += bytes;
        writer.consume(bytes.size());
      }
    };
    send_until(drop_offset);
    writer.drop_payloads();
    writer.drop_payloads();
    send_until(SIZE_MAX);
    EXPECT_LT(stream.size(), drop_offset + kPayloadSegmentBytes + payload.size() + 100);
    FrameParser parser;
    std::string_view input = stream;
    for (size_t index = 0; index < messages.size(); ++index) {
      ASSERT_OK_AND_ASSIGN(const std::optional<Message> message, parser.parse(input));
      EXPECT_EQ(message.value().body, messages[index].body);
      const bool has_payload = index == 1 || (index == 0 && drop_offset > last_marker_offset);
      EXPECT_TRUE(message->payload.get_view() == (has_payload ? payload.get_view() : "")) << "offset=" << drop_offset;
    }
    EXPECT_TRUE(input.empty());
  }
}

TEST(FrameTest, ReceivedDroppablePayloadsHaveBoundedMemory) {
  const ExpectedEvents events{"network.payload_dropped_for_memory"};
  constexpr size_t kPayloadCount = 32;
  const std::string frame =
      encode_frames({{"body", Buffer(std::string(kMaximumDroppableBytes / kPayloadCount, 'p')), true}});
  const auto parse_payload = [&] {
    std::string_view input = frame;
    return FrameParser().parse(input).value().value().payload;
  };
  std::vector<Buffer> payloads;
  while (payloads.size() < kPayloadCount) EXPECT_FALSE(payloads.emplace_back(parse_payload()).empty());
  EXPECT_TRUE(parse_payload().empty());
  payloads.pop_back();
  EXPECT_FALSE(parse_payload().empty());
}

}  // namespace
}  // namespace hlfs
