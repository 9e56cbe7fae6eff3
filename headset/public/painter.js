import { HEIGHT, WIDTH, drawScene } from "./scene.js";
import { Visor } from "./visor.js";
const DRAW_MS = 33;
const DRAWS_PER_FRAME = 2;
let visor;
let picture;
const tell = (message) => postMessage(message);
onmessage = async ({ data }) => {
    switch (data.type) {
        case "start":
            visor = new Visor(data.view.getContext("2d"));
            return paint(data.hasCamera ? (picture = new OffscreenCanvas(WIDTH, HEIGHT)) : undefined);
        case "overlay":
            return visor?.show(data.overlay);
        case "pointer":
            return visor?.point(data.across, data.down);
        case "frame": {
            const frame = await createImageBitmap(new Blob([data.jpeg.slice()]));
            if (picture instanceof ImageBitmap)
                picture.close();
            else
                tell({ type: "watching" });
            picture = frame;
        }
    }
};
async function paint(camera) {
    for (let draws = 0;; draws++) {
        const pause = new Promise((done) => setTimeout(done, DRAW_MS));
        if (camera)
            drawScene(camera.getContext("2d"), performance.now() / 1000);
        visor?.draw(picture, performance.now());
        if (camera && draws % DRAWS_PER_FRAME === 0) {
            const frame = await camera.convertToBlob({ type: "image/jpeg", quality: 0.7 });
            tell({ type: "captured", jpeg: new Uint8Array(await frame.arrayBuffer()) });
        }
        await pause;
    }
}
