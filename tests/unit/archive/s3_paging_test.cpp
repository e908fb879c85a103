#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <regex>
#include <thread>

#include "archive/store/s3_object_store.h"
#include "support/error_code.h"

namespace rwal {
namespace {

using testing::ElementsAre;

/// A versioned bucket with the paging of the S3 API reference: the markers name the first entry that a page
/// does not return, and a key marker without a version marker skips all versions of its key.
class S3PagingTest : public testing::Test {
 protected:
  using Tcp = boost::asio::ip::tcp;
  struct Version {
    std::string key;
    std::string id;
  };

  void TearDown() override {
    is_stopping_ = true;
    Tcp::socket socket(context_);
    socket.connect(acceptor_.local_endpoint());
    thread_.join();
  }

  std::vector<std::string> get_deleted_ids() {
    const std::scoped_lock lock(mutex_);
    return deleted_ids_;
  }

  static std::string get_parameter(const std::string& request, const std::string& name) {
    std::smatch match;
    return std::regex_search(request, match, std::regex("[?&]" + name + "=([^& ]*)")) ? match.str(1) : "";
  }

  [[nodiscard]] std::string list_versions(const std::string& request) const {
    const std::string key_marker = get_parameter(request, "key-marker");
    const std::string version_marker = get_parameter(request, "version-id-marker");
    std::string entries;
    size_t count = 0;
    for (const auto& [key, id] : versions_) {
      const bool is_after_markers =
          key > key_marker || (key == key_marker && !version_marker.empty() && id >= version_marker);
      if (!is_after_markers || !key.starts_with(get_parameter(request, "prefix"))) continue;
      if (++count > 2) {
        return entries + "<IsTruncated>true</IsTruncated>" +
               (omits_markers_
                    ? ""
                    : fmt::format(
                          "<NextKeyMarker>{}</NextKeyMarker><NextVersionIdMarker>{}</NextVersionIdMarker>",
                          key, id));
      }
      entries += fmt::format("<Version><Key>{}</Key><VersionId>{}</VersionId></Version>", key, id);
    }
    return entries;
  }

  /// The first page is truncated and empty, as after many delete markers.
  [[nodiscard]] std::string list_objects(const std::string& request) const {
    if (get_parameter(request, "continuation-token") == "next")
      return "<Contents><Key>a</Key><Size>7</Size></Contents>";
    return fmt::format("<IsTruncated>true</IsTruncated><NextContinuationToken>{}</NextContinuationToken>",
                       omits_markers_ ? "" : "next");
  }

  std::string handle_request(const std::string& request) {
    const auto contains = [&](const char* text) { return request.find(text) != std::string::npos; };
    if (contains("versioning=")) return "<Configuration><Status>Enabled</Status></Configuration>";
    if (contains("versions="))
      return "<ListVersionsResult>" + list_versions(request) + "</ListVersionsResult>";
    if (contains("list-type=2")) return "<ListBucketResult>" + list_objects(request) + "</ListBucketResult>";
    const std::scoped_lock lock(mutex_);
    if (request.starts_with("DELETE")) deleted_ids_.push_back(get_parameter(request, "versionId"));
    return "<Configuration/>";
  }

  void serve_requests() {
    for (Tcp::socket socket = acceptor_.accept(); !is_stopping_; socket = acceptor_.accept()) {
      std::string request;
      boost::system::error_code error;
      boost::asio::read_until(socket, boost::asio::dynamic_buffer(request), "\r\n\r\n", error);
      if (error) continue;
      const std::string body = handle_request(request.substr(0, request.find('\r')));
      const std::string response = fmt::format(
          "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
      boost::asio::write(socket, boost::asio::buffer(response), error);
    }
  }

  const std::vector<Version> versions_{{"a", "1"}, {"b", "1"}, {"c", "1"}, {"d", "1"},  {"d", "2"},
                                       {"d", "3"}, {"d", "4"}, {"d", "5"}, {"de", "6"}, {"e", "1"}};
  std::atomic<bool> omits_markers_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  std::vector<std::string> deleted_ids_;
  boost::asio::io_context context_;
  Tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  const std::unique_ptr<ObjectStore> store_ =
      make_s3_object_store({.endpoint = fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port()),
                            .region = "us-east-1",
                            .bucket = "archive",
                            .credentials = {"id", "secret"}});
  std::thread thread_{[this] { serve_requests(); }};
};

TEST_F(S3PagingTest, ListsEachVersionedKeyOnce) {
  EXPECT_THAT(store_->list_versioned_keys("", "", 100).value(), ElementsAre("a", "b", "c", "d", "de", "e"));
  EXPECT_THAT(store_->list_versioned_keys("", "b", 3).value(), ElementsAre("c", "d", "de"));
}

TEST_F(S3PagingTest, DeletesVersionsOfSeveralPagesOldestFirst) {
  ASSERT_TRUE(store_->delete_object("d"));
  EXPECT_THAT(get_deleted_ids(), ElementsAre("5", "4", "3", "2", "1"));
}

TEST_F(S3PagingTest, ContinuesAfterEmptyPage) {
  EXPECT_THAT(store_->list_keys("", "", 100).value(), ElementsAre("a"));
  EXPECT_EQ(store_->find_cold_object_size("a").value(), 7);
}

TEST_F(S3PagingTest, FailsAtTruncatedPageWithoutMarker) {
  omits_markers_ = true;
  EXPECT_EQ(get_error_code(store_->list_keys("", "", 100)), ErrorCode::kIoError);
  EXPECT_EQ(get_error_code(store_->list_versioned_keys("", "", 100)), ErrorCode::kIoError);
}

}  // namespace
}  // namespace rwal
