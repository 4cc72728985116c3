package storage

import (
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const profile = "default"

// comment matches one after a value, which a space sets off.
var comment = regexp.MustCompile(`\s+[#;].*`)

// keyFile is a file in the format of ~/.aws/credentials. The library's own reader cuts a secret at any # or ;, which AWS's tools do not.
type keyFile struct{ credentials.FileAWSCredentials }

func newKeyFile(path string) *credentials.Credentials {
	return credentials.New(&keyFile{credentials.FileAWSCredentials{Filename: path, Profile: profile}})
}

// RetrieveWithCredContext leaves to the library a profile that has no secret of its own, such as one that names a program.
func (f *keyFile) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	file, err := ini.LoadSources(ini.LoadOptions{IgnoreInlineComment: true, IgnoreContinuation: true}, f.Filename)
	if err != nil {
		return credentials.Value{}, err
	}
	value := func(key string) string {
		return strings.Trim(comment.ReplaceAllString(file.Section(profile).Key(key).Value(), ""), `"`)
	}
	if value("aws_secret_access_key") == "" {
		return f.FileAWSCredentials.RetrieveWithCredContext(cc)
	}
	return credentials.Value{
		AccessKeyID: value("aws_access_key_id"), SecretAccessKey: value("aws_secret_access_key"), SessionToken: value("aws_session_token"),
		SignerType: credentials.SignatureV4,
	}, nil
}
