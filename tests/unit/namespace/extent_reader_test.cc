#include "namespace/extent_reader.h"

#include <google/protobuf/text_format.h>

#include "simulator/simulator.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

Task<Result<Buffer>> read_digits(proto::BlobReference /*blob*/, uint32_t offset, uint32_t length) {
  co_return Buffer("0123456789").get_slice(offset, length);
}

Result<std::string> read_text_request(const std::string& text) {
  proto::ReadExtentsRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
  HLFS_TRY_ASSIGN(const GatheredPayload payload, Simulator(1).run_task(read_extents(request, read_digits)));
  std::string content(payload.head.get_view());
  for (const Buffer& part : payload.tail) content += part.get_view();
  return content;
}

TEST(ExtentReaderTest, HolesBetweenExtentsAreZeros) {
  EXPECT_EQ(read_text_request("length: 8 extents { offset: 1 length: 2 inline_data: 'ab' } "
                              "extents { offset: 4 length: 3 blob { size: 10 } blob_offset: 7 }")
                .value(),
            std::string("\0ab\000789\0", 8));
}

TEST(ExtentReaderTest, RefusesExtentsOutsideTheirBounds) {
  for (const char* text : {"length: 4194305", "length: 2 extents { offset: 1 length: 2 inline_data: 'ab' }",
                           "length: 2 extents { offset: 4294967295 length: 2 inline_data: 'ab' }",
                           "length: 4 extents { length: 3 inline_data: 'ab' }",
                           "length: 4 extents { length: 4 blob { size: 10 } blob_offset: 7 }",
                           "length: 4 extents { length: 2 inline_data: 'ab' } extents { offset: 1 }"}) {
    EXPECT_ERROR(read_text_request(text), ErrorCode::kInvalidArgument);
  }
  EXPECT_ERROR(read_text_request("length: 11 extents { length: 11 blob { size: 11 } }"), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace hlfs
