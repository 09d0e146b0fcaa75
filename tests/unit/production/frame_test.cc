#include "production/frame.h"

#include "support/assertions.h"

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
  const std::vector<Message> messages = {
      {}, {"body"}, {"", Buffer("payload")}, {"b", Buffer(std::string(70000, 'p'))}, {std::string(70000, 'b')}, {}};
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

}  // namespace
}  // namespace hlfs
