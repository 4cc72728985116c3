// A stock libsrtp2 endpoint, for libsrtp_test.go. Each line in is a command and
// hex bytes, and each line out is the result in hex, or empty for a refusal.
#include <srtp2/srtp.h>
#include <stdio.h>
#include <string.h>

int main(void) {
	static char command[16], hex[4096];
	static _Alignas(8) unsigned char data[4096];
	srtp_t session = NULL;
	if (srtp_init() != srtp_err_status_ok) return 1;

	while (scanf("%15s %4095s", command, hex) == 2) {
		int size = strlen(hex) / 2;
		for (int i = 0; i < size; i++) sscanf(hex + 2 * i, "%2hhx", &data[i]);

		srtp_err_status_t status;
		if (!strcmp(command, "seal")) status = srtp_protect(session, data, &size);
		else if (!strcmp(command, "seal-rtcp")) status = srtp_protect_rtcp(session, data, &size);
		else if (!strcmp(command, "open")) status = srtp_unprotect(session, data, &size);
		else if (!strcmp(command, "open-rtcp")) status = srtp_unprotect_rtcp(session, data, &size);
		else { // "send" or "receive" starts a session under a master key and salt.
			srtp_policy_t policy = {.key = data, .window_size = 1024};
			policy.ssrc.type = strcmp(command, "send") ? ssrc_any_inbound : ssrc_any_outbound;
			srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtp);
			srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtcp);
			if (session) srtp_dealloc(session);
			if ((status = srtp_create(&session, &policy)) != srtp_err_status_ok) return 1;
		}

		for (int i = 0; status == srtp_err_status_ok && i < size; i++) printf("%02x", data[i]);
		printf("\n");
		fflush(stdout);
	}
	return 0;
}
