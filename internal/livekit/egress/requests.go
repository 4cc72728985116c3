package egress

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/livekit/twirp"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// unless refuses a request that asks for something which lantern does not do.
func unless(asked bool, what string) error {
	if asked {
		return twirp.Refuse("unimplemented", "lantern's Egress has no %s", what)
	}
	return nil
}

// output is any that can name a bucket.
type output interface {
	GetS3() *livekitpb.Refused
	GetGcp() *livekitpb.Refused
	GetAzure() *livekitpb.Refused
	GetAliOSS() *livekitpb.Refused
}

// checkPlace refuses to write anywhere but in the recorders' storage.
func checkPlace(o output, filepath string) error {
	if cmp.Or(o.GetS3(), o.GetGcp(), o.GetAzure(), o.GetAliOSS()) != nil {
		return twirp.Refuse("permission_denied", "an egress goes to the storage that the recorders were started with: leave out s3, gcp, azure and aliOSS")
	}
	if slices.Contains(strings.Split(filepath, "/"), "..") {
		return twirp.Refuse("permission_denied", "a filepath cannot lead out of the recorders' storage")
	}
	return nil
}

// compositeWish leaves the request's filepath in the wish's name.
func compositeWish(r *livekitpb.CompositeEgress) (*adminpb.StartRecording, error) {
	layout, badLayout := layoutOf(r.Layout)
	height, badEncoding := heightOf(r.Preset, r.Advanced)
	files, streams, playlists := listed(r.FileOutputs, r.File), listed(r.StreamOutputs, r.Stream), listed(r.SegmentOutputs, r.Segments)
	var urls []string
	for _, stream := range streams {
		urls = append(urls, stream.Urls...)
	}
	err := cmp.Or(
		unless(r.CustomBaseUrl != "", "custom web layouts, since it runs no browser: leave out custom_base_url"),
		unless(r.VideoOnly || r.AudioMixing != 0, "video_only or audio_mixing: record the whole room, or each track"),
		unless(r.AudioOnly && len(files) == 0, "audio_only for streams or segments"),
		unless(len(r.ImageOutputs) > 0, "image outputs"),
		unless(len(r.Webhooks) > 0, "webhooks for one request: they go to the cluster's endpoint"),
		unless(len(files)+len(urls)+len(playlists) > 1, "egress with several outputs or URLs: start one for each"),
	)
	if r.AudioOnly && len(files) > 0 {
		format, badType := soundFormat(files[0])
		return &adminpb.StartRecording{Format: format, Name: files[0].Filepath}, cmp.Or(err, checkPlace(files[0], files[0].Filepath), badType)
	}
	err = cmp.Or(err, badLayout, badEncoding)
	wish := &adminpb.StartRecording{Layout: layout, Height: height}
	switch {
	case len(files) > 0:
		wish.Format, wish.Name = recording.MP4, files[0].Filepath
		isMP4 := files[0].FileType <= livekitpb.EgressFile_MP4 && !slices.Contains([]string{".ogg", ".mp3"}, path.Ext(wish.Name))
		return wish, cmp.Or(err, checkPlace(files[0], wish.Name), unless(!isMP4, "file type but MP4, unless it is audio_only"))
	case len(playlists) > 0:
		wish.Format = recording.HLS
		return wish, cmp.Or(err, checkPlace(playlists[0], ""), unless(playlists[0].LivePlaylistName != "", "live_playlist_name: the one playlist grows during the meeting"))
	case len(urls) > 0:
		wish.Format, wish.Url = recording.RTMP, urls[0]
		return wish, err
	}
	return nil, cmp.Or(err, twirp.Refuse("invalid_argument", "the request has no output"))
}

// soundFormat takes Ogg unless the request says otherwise, as LiveKit does.
func soundFormat(file *livekitpb.EgressFile) (string, error) {
	switch extension := path.Ext(file.Filepath); {
	case file.FileType == livekitpb.EgressFile_MP3 || extension == ".mp3":
		return "", unless(true, "MP3 files: ask for OGG or MP4")
	case file.FileType == livekitpb.EgressFile_MP4 || extension == ".mp4" || extension == ".m4a":
		return recording.M4A, nil
	}
	return recording.Ogg, nil
}

// listed returns a request's list of outputs, or else the one that older libraries send.
func listed[Output any](list []*Output, old *Output) []*Output {
	if len(list) == 0 && old != nil {
		return []*Output{old}
	}
	return list
}

func checkTrackRequest(r *livekitpb.TrackEgress) error {
	return cmp.Or(
		unless(r.WebsocketUrl != "", "WebSocket output"),
		unless(len(r.Webhooks) > 0, "webhooks for one request: they go to the cluster's endpoint"),
		checkPlace(r.File, r.File.GetFilepath()))
}

// layoutOf takes the grid for none, as LiveKit does. All are drawn dark.
func layoutOf(name string) (string, error) {
	layout := model.EgressLayouts[cmp.Or(strings.TrimSuffix(strings.TrimSuffix(name, "-dark"), "-light"), "grid")]
	return layout, unless(layout == "", "layout but grid, speaker and single-speaker")
}

// heightOf passes over the settings that only trade size for quality, such as bitrates.
func heightOf(preset livekitpb.CompositeEgress_Preset, e *livekitpb.CompositeEgress_Encoding) (uint32, error) {
	if e == nil {
		height := map[livekitpb.CompositeEgress_Preset]uint32{livekitpb.CompositeEgress_H264_720P_30: 720, livekitpb.CompositeEgress_H264_1080P_30: 1080}[preset]
		return height, unless(height == 0, "preset but H264_720P_30 and H264_1080P_30")
	}
	height := cmp.Or(e.Height, e.Width*9/16, 1080)
	otherSound := e.AudioCodec != livekitpb.CompositeEgress_Encoding_DEFAULT_AC && e.AudioCodec != livekitpb.CompositeEgress_Encoding_AAC
	return uint32(height), cmp.Or(
		unless(e.Width != 0 && e.Width != height*16/9, "shape but 16:9"),
		unless(cmp.Or(e.Framerate, 30) != 30, "frame rate but 30"),
		unless(otherSound || e.VideoCodec == livekitpb.CompositeEgress_Encoding_VP8, "codecs but H.264 and AAC"))
}

// fileName returns a filepath's last element without its extension, and with its templates filled in from pairs of words.
func fileName(filepath string, words ...string) string {
	_, name := path.Split(filepath)
	now := time.Now().UTC()
	name = strings.NewReplacer(append(words, "{time}", now.Format("2006-01-02T150405"), "{utc}", now.Format("20060102150405"))...).Replace(strings.TrimSuffix(name, path.Ext(name)))
	return recording.PlainName(name)
}

func trackWords(roster *signalpb.Roster, track *signalpb.Track) []string {
	words := []string{"{track_source}", enum.Word(track.Source), "{track_type}", map[bool]string{true: "audio", false: "video"}[track.Codec == signalpb.Codec_CODEC_OPUS]}
	for _, p := range roster.Participants {
		if p.Id == track.Participant {
			words = append(words, "{publisher_identity}", p.Identity)
		}
	}
	return words
}
