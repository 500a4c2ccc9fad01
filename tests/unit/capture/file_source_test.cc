#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>

#include "capture/decoding/packet_decoder.h"
#include "capture/files/verified_source.h"
#include "capture/input.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

std::string make_capture(std::uint32_t packet_count) {
  std::vector<std::string> frames;
  frames.reserve(packet_count);
  for (std::uint32_t index = 0; index < packet_count; ++index) {
    frames.push_back(make_ipv4_frame(index, 1));
  }
  return make_pcap_file(frames);
}

class FileSourceTest : public testing::Test {
 protected:
  void write_content(const std::string& content, std::ios::openmode mode = std::ios::trunc) {
    std::ofstream(path_, std::ios::binary | mode) << content;
  }

  DecodedInput read_verified_file(std::uint64_t max_cached_bytes) {
    open_count_ = 0;
    const auto open_bytes = [&]() -> Result<std::unique_ptr<ByteSource>> {
      ++open_count_;
      return make_descriptor_source(open_file(path_, O_RDONLY).value(), stop_);
    };
    return read_all_headers(
        *open_verified_source(open_bytes, InputFormat::kPcap, path_, {}, max_cached_bytes, stop_)
             .value());
  }

  std::unique_ptr<RecordSource> open_growing_file() {
    const Input input{.name = path_, .options = {.allows_padding = true}, .may_grow = [this] {
                        return may_grow_;
                      }};
    return input.open_records(stop_, ChecksumOrder::kBeforeRecords).value();
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() / "capture";
  StopFlag stop_ = false;
  bool may_grow_ = true;
  int open_count_ = 0;
};

TEST_F(FileSourceTest, CompressedFileIsReadOnceIfItsRecordsFitInMemory) {
  const std::string capture = make_capture(20'000);
  write_content(compress_gzip(capture + "incomplete"));
  for (const std::uint64_t max_cached_bytes : {1'000'000, 200'000}) {
    const DecodedInput input = read_verified_file(max_cached_bytes);
    ASSERT_OK(input.status);
    EXPECT_EQ(input.headers, decode_input(capture, InputFormat::kPcap).headers);
    EXPECT_TRUE(input.statistics.is_truncated);
    EXPECT_EQ(input.statistics.content_byte_count, capture.size() + 10);
    EXPECT_EQ(open_count_, max_cached_bytes == 200'000 ? 2 : 1);
  }
}

TEST_F(FileSourceTest, WrongChecksumPrecedesAllRecords) {
  for (const std::string& suffix : {std::string(), std::string(400'000, '\xFF')}) {
    std::string content = compress_gzip(make_capture(20'000) + suffix);
    content[content.size() - 6] ^= 1;
    write_content(content);
    for (const std::uint64_t max_cached_bytes : {1'000'000, 200'000}) {
      const DecodedInput input = read_verified_file(max_cached_bytes);
      ASSERT_FALSE(input.status.ok());
      EXPECT_THAT(input.status.error().message, HasSubstr("checksum mismatch"));
      EXPECT_EQ(input.headers.size(), 0U);
    }
  }
}

TEST_F(FileSourceTest, StopRequestEndsTheCachedRecords) {
  write_content(compress_gzip(make_capture(20'000)));
  const auto source = open_growing_file();
  may_grow_ = false;
  EXPECT_FALSE(source->read_records().value().packets.empty());
  stop_ = true;
  EXPECT_TRUE(source->read_records().value().is_end);
}

TEST_F(FileSourceTest, GrowingFileIsIdleWithinItsHeaderAndWithinARecord) {
  const std::string capture = make_capture(2);
  write_content("");
  const auto source = open_growing_file();
  std::vector<std::uint32_t> sources;
  for (std::size_t offset = 0; offset < capture.size(); offset += 17) {
    write_content(capture.substr(offset, 17), std::ios::app);
    for (RecordBatch batch; !(batch = source->read_records().value()).is_idle();) {
      ASSERT_EQ(batch.packets.size(), 1U);
      sources.push_back(decode_packet(batch.packets.front()).source);
    }
  }
  EXPECT_THAT(sources, testing::ElementsAre(0, 1));
  may_grow_ = false;
  EXPECT_TRUE(source->read_records().value().is_end);
  EXPECT_FALSE(source->get_statistics().is_truncated);
}

TEST_F(FileSourceTest, RecordAfterZerosOfAGrowingFileIsAnError) {
  write_content(make_capture(1) + std::string(64, 0));
  const auto source = open_growing_file();
  EXPECT_EQ(source->read_records().value().packets.size(), 1U);
  EXPECT_TRUE(source->read_records().value().is_idle());
  write_content(make_capture(1).substr(24), std::ios::app);
  EXPECT_FALSE(source->read_records().ok());
}

TEST_F(FileSourceTest, FileThatIsRewrittenWhileItIsReadIsAnError) {
  write_content(make_capture(3));
  const auto source = open_growing_file();
  EXPECT_EQ(source->read_records().value().packets.size(), 3U);
  write_content(make_pcap_file(std::vector(5, make_ipv4_frame(9, 9))));
  const Result<RecordBatch> batch = source->read_records();
  ASSERT_FALSE(batch.ok());
  EXPECT_EQ(batch.error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace trafmat
