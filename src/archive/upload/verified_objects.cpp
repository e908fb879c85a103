#include "archive/upload/verified_objects.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include "archive/store/part_reader.h"

namespace rwal {
namespace {

void require_gmac_success(int status) { RWAL_ASSERT(status == 1, "a GMAC call returned status={}", status); }

/// The key, and then the nonce.
const std::array<unsigned char, 28>& get_fingerprint_secret() {
  static const auto kSecret = [] {
    std::array<unsigned char, 28> secret{};
    require_gmac_success(RAND_bytes(secret.data(), static_cast<int>(secret.size())));
    return secret;
  }();
  return kSecret;
}

}  // namespace

ObjectFingerprinter::ObjectFingerprinter() : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const auto& secret = get_fingerprint_secret();
  require_gmac_success(
      EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, secret.data(), &secret[16]));
}

void ObjectFingerprinter::add_bytes(std::string_view bytes) {
  visit_in_steps({&bytes, 1}, [this](std::string_view step) {
    int size = 0;
    require_gmac_success(EVP_EncryptUpdate(context_.get(), nullptr, &size,
                                           reinterpret_cast<const unsigned char*>(step.data()),
                                           static_cast<int>(step.size())));
  });
}

ObjectFingerprinter::Fingerprint ObjectFingerprinter::finish_fingerprint() {
  Fingerprint fingerprint{};
  int size = 0;
  require_gmac_success(EVP_EncryptFinal_ex(context_.get(), fingerprint.data(), &size));
  require_gmac_success(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                           static_cast<int>(fingerprint.size()), fingerprint.data()));
  return fingerprint;
}

void VerifiedObjects::add_object(const ObjectName& name, const Object& object) {
  std::string key = name.format_data_key();
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = objects_.insert_or_assign(std::move(key), object);
  if (is_new) keys_.push_back(&entry->first);
  if (keys_.size() <= kMaxObjectCount) return;
  objects_.erase(objects_.find(*keys_.front()));
  keys_.pop_front();
}

std::optional<VerifiedObjects::Object> VerifiedObjects::find_object(const ObjectName& name) const {
  const std::string key = name.format_data_key();
  const std::lock_guard lock(mutex_);
  const auto entry = objects_.find(key);
  return entry == objects_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace rwal
