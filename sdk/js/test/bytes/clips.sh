#!/bin/sh
# Makes the clips of bytes.measure.ts in the current folder. It needs ffmpeg, and the font DejaVu Sans.
# The arguments are two films of people who talk, and a file of plain text.
# The manual's figures had examples/face/4.mp4 and 3.mp4 of OpenTalker/video-retalking, and /usr/share/common-licenses/GPL-3.
set -e
run() { ffmpeg -nostdin -v error -y "$@"; }

# Four seconds of both people, side by side, and what they say, one after the other.
half='setpts=N/30/TB,fps=30,trim=end_frame=120,scale=720:720:flags=lanczos,crop=640:720'
run -i "$1" -i "$2" -filter_complex "[0]$half[left];[1]$half[right];[left][right]hstack,format=yuv420p" -frames:v 120 -f rawvideo talk-720.yuv
run -f rawvideo -pix_fmt yuv420p -s 1280x720 -i talk-720.yuv -vf scale=640:360:flags=area -f rawvideo talk-360.yuv
run -i "$1" -i "$2" -filter_complex '[0:a][1:a]concat=v=0:a=1' -ac 1 -ar 48000 speech.wav

# Twelve seconds at 15 frames a second: a page, another page, three seconds of scrolling, and a rest.
tr -cd 'A-Za-z0-9 .,\n' <"$3" | grep . | fold -s -w 140 | head -150 >text.txt
run -f lavfi -i color=white:1280x3000 -vf 'drawtext=textfile=text.txt:font=DejaVu Sans:fontsize=16:line_spacing=5:x=30:y=10' -frames:v 1 page.png
run -loop 1 -r 15 -i page.png -vf "crop=1280:720:0:'if(lt(n,45),0,720+14*clip(n-90,0,45))',format=yuv420p" -frames:v 180 -f rawvideo text-720.yuv
rm text.txt page.png
