#!/bin/sh
# Makes the 720p films for recording.measure.ts in the current folder. It needs ffmpeg.
# The argument is imageio/resources/images from Debian's python3-imageio.
set -e
images=$1

# The arguments are the film's name, its filter and any inputs beside the filmed one.
encode() {
  name=$1 filter=$2
  shift 2
  ffmpeg -nostdin -v error -y -i "$images/cockatoo.mp4" "$@" -filter_complex "$filter" \
    -an -r 30 -frames:v 232 -c:v libvpx -deadline realtime -cpu-used 6 -threads 4 -b:v 6000k "$name.ivf"
}

# Four seconds of a filmed bird, forward and then backward, so that the film loops without a cut.
bird='[0]setpts=N/30/TB,fps=30,trim=end_frame=120,split[ahead][copy];[copy]reverse[back];[ahead][back]concat'

# The bird moves in front of two still photographs, with a sensor's noise. The second argument blurs the photographs.
room() {
  wall="[1]scale=720:720[left];[2]scale=1082:720,crop=560:720[right];[left][right]hstack,gblur=sigma=$2[wall]"
  encode "$1" "$wall;$bird,scale=960:540,crop=560:540[bird];[wall][bird]overlay=360:180:shortest=1,format=yuv420p,noise=c0s=4:c0f=t,setsar=1" \
    -loop 1 -framerate 30 -i "$images/astronaut.png" -loop 1 -framerate 30 -i "$images/chelsea.png"
}

encode moving "$bird,scale=1280:720,format=yuv420p"
room soft 2
room sharp 0
